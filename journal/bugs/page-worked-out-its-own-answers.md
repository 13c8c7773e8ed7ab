# The page worked out four answers for itself

**Found by.** An independent model, in a browser against three servers.

**How it showed.** A removed customer's name was "no label", while the API listed its outage. A path that was dark for 45 s before its detour was only "moved". A path that was home, but unconfirmed, was "not back". The CSV gave predicted old routes no mark.

**Cause.** Each took a part of an answer for the whole: today's paths for all that a label picks, the last route for the harm, and a row of `ListUnreturned` for proof.

**Fix.** One function, `picksAny`, asks for paths and then for events. The path's view asks whether the event lists it as unreachable, and reads `current`. The CSV has `old_evidence`, last so that no column moves.

**Test.** `TestARemovedCustomerIsStillFoundByName`, `TestAPathsPartInAnEventIsToldAsTheAPIHasIt`, `TestACSVOfMillionsIsWholeOrNotSaved`.

**Cost.** One more call every 2 s in a path's view, and a search of the events for a name that picks no path.
