# Who wants a destination

Nine bugs had one cause. People, the configured list and syncs shared one record for each address, with flags that said that it was shared or partial, but not with whom or where. Each guessed what was its own.

## Options

- **More flags.** Earlier fixes went this way, and each left another order of calls wrong. Not tried again.
- **A record kept by each source.** Lists and syncs had those already. They cannot see a person's edits, nor change in one step with them.
- **Wants in the catalog,** which was built. Each address has a few wants: source, prefix, labels and vantage points. Targets, labels and the shards' edits follow from them. Vantage points are a bit each, since 400 lists of 250,000 would not fit as names.

Only a call's net effect reaches the shards, so an address that changes hands keeps its routes. The list's special cases for that are deleted.

## Decisions

- **A person's removal takes everyone's wants,** with a warning. Otherwise `destinations remove` could not stop the probing of a listed row, as it always has.
- **An addition with `--vp` does not keep a sync out of its prefix,** which would end its probing everywhere else.
- **Lists and syncs wait for the end of a rolling upgrade.** To serve them meanwhile would mean keeping the code that loses data. Edits by hand go on under the old rules.

## Cost

Listing 250,000 labelled prefixes takes the catalog 0.66 s in place of 0.54 s, and allocates 484 MB in place of 265 MB (`BenchmarkListing250000Prefixes`, two runs each on a busy machine). The checkpoint holds each label twice. Its size, and the memory that stays in use, were not measured.

## Paths that the catalog never heard of

Imports go straight to the shards, and 0.3.0 kept no record of a bare address that was added with `--vp`. A list that gained and dropped such an address took those paths. The options were judged by reading.

| Option | Verdict |
|---|---|
| A want for each imported path | 100 million paths would pass through the catalog's log, and it would still lack those from before the upgrade |
| The shard marks every imported path as its own | Most users configure a list and then import its routes. No row could ever leave that list |
| The shard marks the paths that it already has when their address joins the common list | Built first. It also marked a prefix's target that had been added with `--vp`, which then outlived both the prefix and the list's row. The model of random edits had not used a real shard, and now does |
| **The shard marks the paths outside the common list, at the upgrade and as imports begin them** | Built. Stored data needs no conversion |

A shard must then know the common list as it was before the edits that it lacks, since a list that waited for the upgrade lands in its very first moment. So each edit says which of its addresses are fresh.

## What is left

- Earlier releases did not record that a person had added a row which the list has too. The stored state is the same either way, so no conversion can tell, and the row becomes the list's. To make every such row a person's would lose nothing, but no row of 0.3.0's list could then be removed by editing it, and a customer who had left would go on being probed.
