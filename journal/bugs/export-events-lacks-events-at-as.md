# `export events --as` lacked the events in that AS

**Found by.** An independent model that tested the clients.

**How it showed.** A failure inside a transit AS was in `events --as` and `report --as`, and not in the export.

**Cause.** The export went only by the paths' origins.

**Fix.** It searches as `events` does. A round that is at the AS is written with its paths to any origin, and any other with those to that AS.

**Test.** `provider.txtar`.

**Cost.** Such a round's row has more paths than before. The changelog says so.
