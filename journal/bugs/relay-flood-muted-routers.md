# One router's syslog flood muted all behind its relay

**Found by.** A tester, a model.

**How it showed.** While 600 ports flapped, another router's link gave no hint.

**Cause.** Floods were counted by sender.

**Fix.** They are counted by the router that a message names.

**Test.** `TestARoutersFloodMutesNoOtherBehindItsRelay`.

**Cost.** None is known.
