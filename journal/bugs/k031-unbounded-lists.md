# A large list ran the command out of memory

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** A list of 500 MB was within the stated limit, and a label of 30 MB was accepted.

**Cause.** The limit was on text, and it is the rows that take the room.

**Fix.** Lists have limits on size, lines and cells. `analyze` takes time in step with the history, and M-Lab's one-object files are read. See [lists](../lists.md).

**Test.** `TestBadDestinations`, `TestLayoutsGiveOneResult`.

**Cost.** The limit fell from 512 to 128 MiB.

**Attempts that failed.** None is on record.
