# A rolled-back founder acknowledged a command's writes, and `--found` never ended

**Found by.** Both were known issues, which a model took up again.

**How they showed.** A machine was put back to an image from before its cluster grew, out of the others' reach, and acknowledged a command's write. So did one that was wiped with `--found` still in its unit.

**Cause.** Only a caller's memory tells such an image from a restart. A command had none, and what other callers knew was not believed. `--found` had no end.

**Fix.** The command line [remembers how large the cluster is](../founding.md#an-image-from-before-the-growth), the key vouches for that, and one such caller stops the server for all. `--found` [takes a date](../founding.md#leave-that-ends).

**Tests.** `TestOneCommandsMemoryStopsARolledBackMachineForEveryone` and `TestLeaveToFoundAClusterEndsWithItsDay`. What is left is `founder-rolled-back` and `wiped-on-first-day`.
