# An answer that could not be written exited 0

**Found by.** An independent model testing the clients.

**How it showed.** `exclusions > file` on a full disk wrote half, and succeeded.

**Cause.** Errors of the text form were dropped.

**Fix.** It goes through a buffered writer, whose error ends the command. `watch` and `maintenance paths` had the same fault.

**Test.** `TestAnAnswerThatCannotBeWrittenIsAFailure`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
