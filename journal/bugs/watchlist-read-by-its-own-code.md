# The watchlist refused files that other lists took

**Found by** a tester, a model. A title, a `sep=,` line, a port of `443.0`, or a semicolon or tab in the first note refused the file.

**Cause.** It had its own loop over the records, and its own numbers. Its separator was the first that set apart some text with `=`, which any separator does.

**Fix.** It uses the tables' `eachRow` and `parseWhole`. A watchlist always has a header of known names, so that tells the separator.

**Tests.** `TestAWatchlistMayComeFromASpreadsheet` and `TestABadWatchlistIsRefusedWithItsCause`.
