# An earlier round of a flap had paths "on other routes" when all were home

**Found by** two independent models, one checking a record of clients' requests and one reading the web page.

**How it showed.** A link failed twice and was mended twice. Round 1 then had up to 180 of 900 paths "known to be away".

**Cause.** Any route that was traced after a round's undo told where its path had gone, even the next round's detour.

**Fix.** A trace from a later round never shows a path to be away from this one. It is back if its history shows the return, and otherwise not confirmed.

**Test.** `TestATraceInALaterRoundDoesNotShowAPathAway`.

**Cost.** One more read of the event, when some path seems away.
