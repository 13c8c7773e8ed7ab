# One cut link stopped all alerts

**Found by.** An independent model testing alerts and access.

**How it showed.** No alert came in 100 s, though a third server listed 600 unreachable paths.

**Cause.** The catalog's leader judges alerts, and could not read a shard whose leader was beyond the cut.

**Fix.** A third server relays the calls, as for [slow reads](k039-cut-link-slow-reads.md). The finder's script passes with that alone.

**Test.** `TestCallsGoRoundACutLink`.

**Cost.** Nothing more.

**Attempts that failed.** None is on record.
