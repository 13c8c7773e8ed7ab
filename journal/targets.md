# A target for each prefix

At 1fb2b1e a prefix became its first host as soon as it was read, and the cluster never learnt the prefix. A list with `198.19.0.0/16` for one customer and
`198.19.0.0/24` for another gave one destination and no word, so the first customer had no path. Removing either removed both. A search for an untracked address
guessed prefixes as short as /8, and called another customer's /24 "the same network". A provider's list is nested as a rule, since it announces aggregates.

| Option | For | Against |
|---|---|---|
| Refuse a list with two rows for one address | ten lines | refuses every real table, and does nothing for two calls. Not built |
| Derive the target from the length too, such as the last host | no state | moves every target at the upgrade, and may still fall in a more specific prefix. Not built |
| Choose in the client, for one file | the cluster stays as it is | two calls still merge, and removing one row of a file removes another's address. Not built |
| Choose on the server that is called, and commit under a guard | the log holds only conclusions, as elsewhere | calls that cross must start again, and a configured list's parts use the entry's one guard already. Not built |
| Choose as the catalog applies the entry (chosen) | atomic, and one place for files, the API and removals | the choice is now part of the log's meaning: changing it needs a new field in the entry |

## What follows from it

- A target moves only when a new prefix takes it, and never back. A move costs a discovery at every vantage point.
- The catalog does not know which vantage points track a destination that was added with `--vp`. Such a target is not moved, and the warning says how to move it.
  An edit that each shard applies "wherever this is tracked" would mend that.
- A bare address is not recorded. Recording it as a /32 looked cleaner, but then exporting the paths, labelling their addresses and adding them again
  would move every prefix aside and double the load. So an address and a prefix are set apart only where one list has both.
- That lost a host with no word when its prefix was later moved aside. So a target remembers that it was listed as an address too, and then stays as a /32.
  Removing a prefix still removes such an address, since programs written for format 2 rely on it, but says so.

## Configured lists

A file is sent when its digest changes, and what left it is removed. Sending prefixes in place of addresses would have changed every digest at the upgrade, which undoes removals
made by hand, and would then have removed every old member, which drops every route. So the digest is still that of the addresses, as an empty cluster would choose them,
and an old member stays if a row has that address. A nested file, which format 2 merged, is known by its merged digest until its date changes.

The first attempt left an address tracked for ever after three edits: prefix, its address, the prefix again. The address had been set apart in the cluster and not in the list's record.
The record now holds the members as they were sent. `TestEditsOfAListKeepEachPrefixTracked` has that sequence.
