# An import of scattered paths took far more memory than the manual says

**Found by** a tester, a model, who imported traces of 4,000 vantage points, each to 200 destinations of its own.

**Cause.** To draw the atlas, each vantage point's routes are sorted by origin. That went through all the shard's destinations and kept room for all its origins, whatever the vantage point had. So time and memory grew with vantage points times destinations.

**Fix.** The sorter goes through a tree's own destinations, in the order of their origins. The sortings are the same.

**Test.** `TestDrawingScatteredPathsAllocatesByThePaths` allows 2,000 bytes a path. It took 17,960 before. The tester's import now peaks at 1,073 MiB, of the 1,138 that the manual allows.
