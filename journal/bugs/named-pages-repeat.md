# A list of named paths repeated rows on its later pages

**Found by** a tester, a model, who read the change that asks only their own shards about named paths. No release had it.

**How it showed.** `ListPaths` with `only` naming 24 paths in four shards, at ten a page, gave 32 rows. It took one server and no fault.

**Cause.** A page asks several shards ahead for all that they have. That used to begin only once a shard had been read from its start. For named paths it began with the page's first shard, whose whole list was then taken for its part, though the token pointed into its middle.
The change's own test missed it, since no page of its lists began in the middle of a shard that fitted in one.

**Fix.** A shard in which a page begins midway is asked by itself.

**Test.** `TestPagesOfNamedPathsHoldEachOnce`, in `internal/server/query`, tries every size of page.
