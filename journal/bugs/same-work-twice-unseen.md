# `bench` could not fail on repeated probes

**Found by.** An independent model, reading the code.

**How it showed.** It exited 0 whatever `reissued_probes` was, and that counted only one id started twice.

**Cause.** The score was missing from the list of those that fail a run, and a new leader gives every order a new id.

**Fix.** It fails a run. It also counts a trace that a new leader ordered while an earlier one's was in hand, or had served the same hint. Checks are still judged by id alone, and so is a new leader's fresh sample of an open event.

**Test.** `TestTheSameWorkUnderANewIDIsCaught`.

**Cost.** 32 bytes for each trace that `bench` follows.

**Attempts that failed.** None.
