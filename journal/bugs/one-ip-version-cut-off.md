# A site that was cut off over IPv6 alone served its dead routes as current

**Found by.** An independent model that checked a record of clients' calls.

**How it showed.** A prober had 40,000 IPv4 and 200 IPv6 paths, and lost IPv6 beyond its gateway. `status` said so in 7 s. After 120 s, 136 of those routes were still current, there was no event, and the time counted as watched.

**Cause.** The prober followed each IP version apart, but told its leader only when both were cut off. The watch goes by links, and seldom came to so few paths.

**Fix.** A call names the version that is cut off. The shard keeps a record of stops for each version, of the same kind as the whole site's, and the planner traces 16 of its paths when one begins.

**Tests.** `TestASiteThatIsCutOffOverOneIPVersionWatchesOnlyTheOther`, `TestASiteThatIsCutOffOverTheIPVersionOfAFewPathsIsAnEvent`.

**Cost.** A field in the log and one in checkpoints, from cluster version 2, and only for sites that have had such a stop. For those, an answer about the past walks the paths asked about twice more. It needs an upgraded prober.

**Attempts that failed.** None. A gap over a set of paths, as exclusions have, would have been recorded only every 10 s.
