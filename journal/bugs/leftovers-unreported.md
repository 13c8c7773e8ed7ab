# A few paths that an undo leaves on the detour get no event

**On FRR.** A core reroute of 21,688 paths was undone but for one /21, which had 960 of them. No event had those 150 s later, in 3 runs of 3, and before the closing rule too.
None was served as current or presumed back. Only leftovers that are cut off are counted when a roll call finds no cell.

**In stories.** Of 36 plays that left 1% to 4.4% of the paths on the detour, two had no open event 150 s later. Both left 1%, and had no table of origins.
In the rest the event stayed open, or a second one opened. One of the two is the known issue's test. Whether it has the same cause as on FRR is not known.
