# A window on one port silenced a fault of the whole router

**Found by** an independent model, testing the running cluster.

**How it showed.** On FRR, a window on the link into a border router hid a black hole at its exit, of 480 paths. One on a link with two thirds of the paths hid a dead router.

**Cause.** Every suspect counted as a place of the event, with its port's name and far end. The first suspect of a router's fault is only the address from which that router answers.

**Fix.** `Window.explains` decides for events and degradations alike. A place says whether it is a router or a link. Suspects no longer count merely for being listed: a link must be the sure cause, or have been left by three paths in four, and by 19 in 20 if the cause is surely a router. An alert names the open windows that do not cover it.

**Test.** `TestAWindowCoversOnlyWhatItsPlaceExplains`.

**What was considered.** Dropping suspects altogether. Without an inventory they are all that ties a link's two directions and IP versions, so a suspect still counts if the paths that left it are others than those that left the cause.

`window-covers-a-guess` is narrower: a hop that paths left after another counts only if it is a suspect, or the list of suspects is full. Its old test, in which the hop was no suspect, is now an ordinary case, and the one that is expected to fail has it among the suspects. Two links in a row that carry the same paths cannot be told apart by traces, and paging there would page for planned work on the second.

**Cost.** While a window is open, 64 paths are now read for every event whose cause is a guess. Not measured.
