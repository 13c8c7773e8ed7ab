# A failover lost an audit's samples, if the audit was withheld at that moment

**Found by.** `TestAnEarlierReleasesDirectoriesOpenWhole`, in about one run of 15 on starved cores.

**How it showed.** After a second restart, an open round's `missing_at_most` was 183, where the release had said 146. The bound was true, but looser.

**A wrong guess.** By reading, a new leader had added 37 candidates, and the test was made to allow for that. It failed again. The whole answer showed the same candidates, and fewer samples.

**Cause.** A leader that does not hear the pool marks its audit as blind. The next one took that for no audit at all.

**Fix.** It keeps the samples. They were withheld only for want of candidates, and it counts any new ones as unknown. The test is as strict as at first again, and passed 64 starved runs of 64.

**Test.** The table of successors in `plan/search`.

**Cost.** None.
