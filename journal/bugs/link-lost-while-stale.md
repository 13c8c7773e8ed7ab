# A hidden link that failed while the topology was stale was forgotten

**Found by.** A tester, a model.

**How it showed.** After a restore from a backup of two hours before, or 35 s without a quorum at `fresh_for` 30 s, a link that stayed down had no event and no page. Two testers found it.

**Cause.** That was by design: nobody knew when the link had left. But it is gone all the same.

**Fix.** The first load after a stale one is taken like a speaker's first table. What it lacks has left, and is an event if it stays away for 30 s.

**Test.** `TestAStaleTopologyIsSetAsideAndTheNextShowsWhatHasLeft`, which used to assert the opposite.

**Cost.** The event is dated at the load. A link that was taken out for good during a long gap pages once, unless `topology clear` comes first.
