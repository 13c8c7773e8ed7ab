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

## What is left

- Earlier releases did not record that a person had added a row which the list has too. The stored state is the same either way, so no conversion can tell, and the row becomes the list's.
- Imports go straight to the shards, and the catalog does not know of them. A list or a sync that adds an imported address and later drops it takes the imported path. The fix is a want for each import of a path that is new; it was not tried.
