# BFD's news went unused if it was named within a longer word

**Found by.** A tester, a model.

**How it showed.** Comware's `%%10BFD/5/BFD_CHANGE_FSM ... UP->DOWN` and SLX-OS's `[BFD-1002]` gave no hint.

**Cause.** The pattern wanted BFD as a word by itself, and an address was read only up to a slash.

**Fix.** Any word that begins with BFD after no letter counts, before `up` or `down`. Both ends of a session are read.

**Test.** `TestSyslog`.

**Cost.** None is known.
