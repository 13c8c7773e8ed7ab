# A window forgot the few paths that it had left on a detour

**Found by** a tester, a model, on real processes, just after [such paths were first counted](few-detours-called-back.md). Release 0.5.0 counts none of them.

**How it showed.** Three paths stayed on a detour, and the window said "every path is back":

| When | Cause | Fix |
|---|---|---|
| The detour broke, or their hosts died, after the end | A broken route was no detour, and the count of paths that are cut off leaves out those that got through after the end | A path that was seen away stays so while it is broken |
| Another tool's traces of that detour were imported | An imported route took the path off the count | It counts, and is traced again |
| A firewall had always refused them | Again, a broken route was no detour | A route is compared with how far the path usually gets |
| They had come back from the window's event, and then left again | The event spoke for all its paths, and one that came back from it is back for good | It does not speak for a path that was seen away after it was undone |

Each showed in both of two runs, and not without its trigger. None shows with the fix.

**Test.** `TestAPathThatIsLeftOnADetourIsNotBackWhateverElseBefallsIt`.

**Cost.** One more reading of the past at each count, only for the paths that have left. An import of other routes during a window can count until those are traced.

**What is left.** By reading, an import of the path's old route still takes it off the count, since it then crosses the work again. That was not tried.
