# Keeping removals in the catalog

## The problem

After `accept-loss`, a shard may go on from a copy that is older than the edits which the catalog keeps, an hour's worth. Its [roll](afresh.md) then said which paths it should have, and left two holes.
A roll names only 16,384 addresses outside the common list. And after two losses, an import that only the copy has may have been removed, or lost by the first.
Four rules about which copy may overrule which had not closed them. All were inferences from a state, about something that had been an event.

## Options

| Option | Verdict |
|---|---|
| Remove whatever no want accounts for, but for imports | It needs no storage, and cures the long list. It does not cure imports, and after a salvage that lost the catalog it would remove what is wanted |
| Have each shard list its removed imports in its roll | A roll is logged whole at each change |
| A map from each removed address to its last removal | It needs new rules in the shard, for scopes and for removals that spare imports |
| **Keep the forgotten edits, less their additions, and have the copy replay them** | Chosen. The shard applies them as any edit, so nothing changes there |

Numbers of edits are the catalog's, so they mean the same in every copy, however its history forked. Additions need no replay, since the wants and the roll restore them afterwards.

## Figures

`TestAfterAnyEditsAndLossesAShardTracksWhatIsWanted` plays 3,000 stories with two losses each. With removals it no longer excuses any revived import, and passes.
With the roll's limit set to 0, which stands for lists too long for it:

| | Stories in which a removed path came back | In which any path was wrong, imports since the copy aside |
|---|---|---|
| Before | 49 | 61 |
| After | 0 | 12 |

The shortest of the 12 lacks a path that was given by name to a vantage point while that stood removed, and was then added for all. It needs over 16,384 such paths, and is the loss that the manual tells you to edit again for.

## Cost, and what is left

The catalog holds the last million removed addresses, some 16 MB at most. A copy from before those, or from before cluster version 3, first gets the old treatment up to that point, so its rules stay.
A path that was removed and added again since the copy loses its route, as it did the first time.
