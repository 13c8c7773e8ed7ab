# With one of three servers dead, restarting a second stops the cluster

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** Nothing is served until the first returns.

**Cause.** The restarted server's disk may be old, and the dead one may hold the only other copy of a commit. The two that are up cannot tell.

**Fix.** **Open.** The leader could take a voter that has been silent for 10 s out beforehand. But if that one was only cut off and another then dies, the group stops
where today it goes on. It costs time and never an answer, so it was left for the bugs that do.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None in this code. That model's trial of ten lines on 0.1.0 passed 2,000 simulated seeds.
