# Old formats in one package

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

The design wants formats 1 and 2 to open through one package that the rest does not know. Today `store/shard` has 14 files named
`format1*` and `format2*`, of about 2,300 lines, and some 80 lines elsewhere in it mention them. It has not been done. This says why, from reading the code; nothing was built.

## What stands in the way

1. **Replicas stop at different places in the log.** An old entry may be committed only after the upgrade, and must then have the effect that it had at the replicas which applied it before.
   So the old rules are needed in a running server, and not only at its start.
2. **Applying an entry may not read rows.** A round of format 1 has its routes only in the history, so the entry that leaves the format cannot freeze them. They are worked out at each read.
3. **The old rules share nearly all of the state** with the new: courses, doubts, ledgers and rows. A package of their own would need most of the shard's private fields.

## Options

| Option | Cost |
|---|---|
| A frozen copy of the format-2 shard, which hands over by a checkpoint | Some 9,000 lines twice. It leaves the second obstacle |
| Hooks in the shard, filled in by another package | As many branches as today, behind an interface, and the private state exported |
| An offline converter of backups | It removes all three obstacles. But an upgrade becomes a backup, a conversion and a restore, with hours of downtime at full size by our guess, and a crashed cluster must first be salvaged |
| Leave the files where they are | Chosen for now |

The converter is the only one that makes the store smaller. It fits a later release that may ask users to pass through format 3 first.

## What served only old programs

| Place | Now |
|---|---|
| The client retried a backup on an error with no code, as servers of 0.1.0 sent | Deleted |
| Servers took the cursors of 0.1.0, which name no cluster | Deleted. They are refused, with the advice to start again |
| A waiting notice is sent with the fields that it had when it was posted | Kept. That is stored data, and the manual promises that a notice keeps its contents across upgrades |
