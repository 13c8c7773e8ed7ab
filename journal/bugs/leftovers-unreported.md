# A few paths that an undo leaves on the detour get no event

**On FRR.** A core reroute of 21,688 paths was undone but for one /21, which had 960 of them. No event had those 150 s later, in 3 runs of 3, and before the closing rule too.
None was served as current or presumed back. Only leftovers that are cut off are counted when a roll call finds no cell.

**In stories.** Of 36 plays that left 1% to 4.4% of the paths on the detour, two had no open event 150 s later. Both left 1%, and had no table of origins.
In the rest the event stayed open, or a second one opened.

**Cause.** A roll call needs 6% of a cell to have moved, and the pool took the shards' own count only of leftovers that were cut off.

**Fix.** It counts those on the event's usual detour too, and eight are called at once. Each had been put to the pool for 40 s from when it was found, so the first were forgotten before there were eight, and the new round lacked a sixth of its paths. The 40 s now run from when the last was found.

**Test.** `TestAFewPathsThatStayOnALargeReroutesDetourAreInAnOpenEvent`, which now also wants every such path reported, and no other. It passes on four seeds.

**Left.** The round comes a minute or more after the undo, since paths that were never traced are found only by the chores. It was not run on FRR again.
