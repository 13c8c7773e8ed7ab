# `config check` passed an inventory that the reload then refused

**Found by.** An independent model testing the operator's tools.

**How it showed.** An inventory gained a port with the address `0.0.0.0`. The other lists were loaded, and the inventory was tried again each second.

**Cause.** The file's reader and `SetInventory` each had their own checks. An [earlier fix](k082-reload-half-applied.md) had only made two of them agree.

**Fix.** Both call `wire.ParseInterface`.

**Test.** `TestAnInventoryThatTheClusterWouldRefuseIsNotRead`.

**Cost.** One more parse of each address when the file is read.

**Attempts that failed.** None. The bug was believed fixed for some hours, until its script was run again.
