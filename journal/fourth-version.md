# What begins at cluster version 4

Release 0.5.0 (commit dd7d47fd) follows cluster versions up to 3. Whatever it would misread, or apply in another way, waits for `roster.FourthVersion`.
[Checking that an upgrade rolls](guarding-upgrades.md) says why there is one version for a release, and how that is tested.

| Where | The gate |
|---|---|
| Applying a shard's entry, or planning from a shard | `state.Follows(roster.FourthVersion)` |
| A server that proposes, or asks a peer | `!Mixed()` |
| Applying a catalog's entry | The catalog does not know the version. The server that proposes sets a new field only from version 4, and the new rule goes by that field |

This build works under versions 3 and 4. The code that served only clusters with a server of 0.4.0 is gone, and such a mix is refused.
The gates of [version 3](third-version.md) in `Apply` stay, since a log of that release may still be on a disk.

## The list

| What | Logged or stored as | Before version 4 |
|---|---|---|
| Rules go by [the rounds that hold a path](bugs/restart-changes-which-rounds-hold-a-path.md) | Nothing | Two go by those that may |
| An import [at a proof's time](bugs/import-at-proof-time-panics.md) is no move | Nothing | It is the new route, but nothing panics |
| A window's events' sizes, and its hidden links at the start | `Window.Moved`, `Window.Tunnels` | An expired event counts as one path, and a drained link is not noticed |
| How long a vantage point has been silent | `State.Standings` | Each leader counts anew |
| Why a window's paths are in doubt, and how many of an event's are presumed back | `Aftermath.doubt`, `Recovery.presumed` and `most_away`. They are optional, so a notice without them keeps its JSON | Unset |
| A shard's followers [take the leader's rows](one-descent.md) | `Descent` in a checkpoint's record, and `Descents` in a report | Replicas that differ stay so |
| An [imported return](bugs/imported-return-as-new-route.md) is no move | Nothing | It may be the new route |
| An alert's claim names [the routes that were lost](judged-by-its-break.md) | Keys 9 and 10 of the claim | They are stored too. A leader of 0.5.0 drops them, and the claim then goes by its refusing routers |
| [Stored spells](stored-spells.md) | A part of each vantage point's checkpoint, rows of ended spells, `Entry.Recalled` and `head.Recall` | Readers replay each path's history, without its imports |
| How far probes have borne an import out | A further column in the stamps | A correction of a path's first route is a guess |
| An import that ends otherwise than our probes is set aside | The row's flags `isShort` and `isWeighed` | It becomes the route, unless it only ends in silence |
| The alerts to announce again after a restore | `State.Restore` | Not gated, since a restored cluster looks before its version rises. 0.5.0 drops the field, and they are then announced once more or not at all |
| That an outage has outlived its event | `Tally.Outlived` | The hold counts from the event's end |
| A closed round reads [the history as it was](history-as-it-was.md) | `Seal` and `Closings` in a checkpoint, and the bit `isAfterthought` on a row | Imports and repeats change it |
| An [unsampled change](bugs/unsampled-called-not-spreading.md) is given to its event | `Decisions.Revised` | It stays `not_spreading` |
| A day of history that [a salvage lacks](bugs/salvage-hides-lost-history.md) | `Entry.LostDays`, in the backup | It reads as watched |
| A hidden link's [next round may have other steps](bugs/hidden-flap-with-other-steps.md) | `Loss.Revisions` | It is a new event |
| A prefix's [further origins](bugs/foreign-second-origin.md) | Rows before its own in the table of origins | They are dropped as the table is loaded |
| A rule on foreign routes [ends by itself](foreign-routes.md#each-victim-and-each-rule) | `Posting.Ended`. Keys 8 to 10 of a kept route, and 9 to 11 of the alert's part, are stored anyway | It fires until the alert closes |
| A topology's [lanes and roles](bugs/upgrade-lost-links.md) | Keys 5 and 6 of its record | It is stored as 0.5.0 reads it |
| A claim's [next routers](bugs/small-fault-pages-by-link.md), and a foreign route's [other feeds](bugs/foreign-second-router-away.md) | Key 11 of each, and `Survey.Followed` | They are stored too. A leader of 0.5.0 drops them, and its servers give one feed for a route |
| A question to many shards [is sent once](cost-of-reads.md), and so is a numbering that they share | Nothing | Each shard gets its own copy, and sends its own numbering |
| Reads are [confirmed beside Raft](moving-messages.md#reads-beside-raft) | Nothing. A group's message may be a `Confirmation` | Raft's ReadIndex, which takes a follower two round trips |
