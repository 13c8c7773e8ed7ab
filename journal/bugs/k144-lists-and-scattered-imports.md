# K144: small changes logged the whole list, and scattered imports took 7 kB a path

- **Found by** an independent model testing under load.
- **Showed as** 2 GB of disk after 250 one-line changes, and 4.5 GiB of memory for 800,000 imported paths.
- **Cause:** a change was a swap that held the old and the new list. And a vantage point took a page of 256 times wherever it had one destination.
- **Fix:** an [edit](../one-order-of-edits.md) holds only the difference, and the disk no longer grows in that run. Times go in a map until 16 share a page, and that import peaks at 832 MiB.
- **Test:** `TestASmallChangeOfALongListTakesLittleDisk`, `TestOnlyPathsWithNeighboursTakeAPage`.
- **Cost:** a scattered path's times are found through a map. Such a path still takes about 250 bytes more than others, in its tree's index.
- **Failed attempts:** none.
