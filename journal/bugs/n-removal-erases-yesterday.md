# A removed path vanished from yesterday's answers when its one old row aged out

- **Found by** an independent model testing the operator's tools.
- **Showed as** 40 paths through a hop yesterday, and a day later 10 for the same time.
- **Cause:** a removal wrote out the route in memory only if its row had already gone, and otherwise counted on a row that might go the next day.
- **Fix:** it is written unless it was traced today, so it lasts as long as the day of its removal.
- **Test:** `TestARemovedRouteOutlastsTheRowOfItsTrace`.
- **Cost:** a removal writes a row for nearly every path, as it did for imported ones. Paths that were removed before this fix get none.
- **Failed attempts:** none.
