# An import made a route current just after a gap in watching

**Found by.** An independent model checking its record of a cluster under faults, once. The cause was found by reading, and shown only in a test.

**How it showed.** A route lost `just_resumed` with no reply on the wire.

**Cause.** An import dates its path's last check.

**Fix.** A check that is only an import's date does not count.

**Test.** `TestAnImportDoesNotEndJustResumed`.

**Cost.** A path that has answered, and is then imported, is not current for the rest of the 9 s.
