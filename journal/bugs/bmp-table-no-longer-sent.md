# Syncs went by a BMP table that its router had stopped sending

**Found by.** An independent model, on FRR.

**How it showed.** A running router was changed from `post-policy` to `pre-policy`, as the manual advises. Later syncs lacked 221 of 283 prefixes and had 55 stale ones, with no warning.

**Cause.** Routes after policy are preferred, and BMP does not say when a router stops sending them.

**Fix.** If a peer's table before policy begins over 2 s after its table after policy has arrived, syncs are refused until the router sends any route after policy in that family, or connects again.

**Not done.** Going by the new table would count routes that policy refuses, if the router sends both. A router that sends both, and later drops one, is not noticed.

**Test.** `TestATableThatItsRouterMayHaveStoppedSendingIsNotSynced`.

**Cost.** A quiet router to which `pre-policy` is added must connect again. One map lookup for each UPDATE.

**What failed.** The first form counted from the start of the earlier table. A second model showed that it refused for good a quiet router which sends both, one after the other.
