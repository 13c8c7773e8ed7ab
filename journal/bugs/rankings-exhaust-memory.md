# Rankings took memory that no limit counted

**Found by.** An independent model, testing the running cluster.

**How it showed.** 100 calls at once of `GetEvent` with `top: 5`, for an event of 250,000 destinations, killed the server.

**Cause.** Only the answer was counted, and not the tables behind it. Rankings take turns in small steps, so all were in memory together.

**Fix.** A ranking first claims an estimate of its bytes, by its destinations and their labels, from 256 MiB. So do a report's rows. Alerts do not queue for it.

**Test.** `TestCallersRankingsWaitForRoomAndTheServersOwnDoNot`.

**Cost.** A call that waits 5 s is refused. The part of a ranking that another server does is counted only where the call came in.

**Attempts that failed.** None.
