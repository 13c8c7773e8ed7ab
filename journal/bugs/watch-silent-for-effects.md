# A watch with effects fell silent on a busy server

**Found by.** An independent model that checked a record of clients' calls.

**How it showed.** While 150 clients read about an event of 100,000 paths, a watch got nothing for 4 to 8 s. It is promised a message each second, and the Go client hangs up after two.

**Cause.** The stream waited for its first event's effect, with no limit.

**Fix.** After 0.4 s the events go ahead without their effects, and empty messages follow until those are ready. All of them keep the old cursor.
A stream that meets its caller's own deadline also says so, where it said that the server was stopping.

**Test.** `TestAWatchIsNotSilentWhileEffectsAreSlow`.

**Cost.** One copy of each message that has events. Under load an event comes twice.

**Attempts that failed.** Two were only weighed. A deadline would have left a closed event without its effect for good. An empty first message would have read as "no event is open".

**That fix made a worse bug,** which another such model found. On a disk with syncs of 0.6 s, the empty messages repeated an `as_of` that grew 19 s old, and openings came as late: nothing new was read while effects were worked out.
Now the watch goes on reading, and the effects are worked out beside it. At first an effect was dropped if its event had changed meanwhile, and a third model saw a growing event go a minute without one. It now gets the earlier effect, unscaled, until its own is ready.
