# Syslog's byte-order mark hid an interface

**Found by.** An independent model, testing the running server.

**How it showed.** A message that began with the mark and a name gave no hint.

**Cause.** The mark became part of the name.

**Fix.** It is removed.

**Test.** `TestSyslog`.

**Cost.** None is known.
