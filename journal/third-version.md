# What begins at cluster version 3

Release 0.4.0 (commit 9aff3125) follows cluster versions up to 2. Whatever it would misread, or apply in another way, waits for `roster.ThirdVersion`.
[Checking that an upgrade rolls](guarding-upgrades.md) says why there is one version for a release, and how that is tested.

| Where | The gate |
|---|---|
| Applying a shard's entry, or planning from a shard | `state.Follows(roster.ThirdVersion)`. An empty shard has no version yet, so `Entry.SetVersion` drops what its planner could not know to be too new |
| A server that proposes, or asks a peer | `s.Node().Version() >= roster.ThirdVersion` |
| Applying a catalog's entry | The catalog does not know the version. The server that proposes sets a new field only from version 3, and the new rule goes by that field |

A field that servers only tell each other needs no gate, if 0.4.0 passes over it and its absence means what it did.

## The list

| What | Logged or stored as | Before version 3 |
|---|---|---|
