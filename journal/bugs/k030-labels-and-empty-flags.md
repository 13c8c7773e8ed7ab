# Labels, numbers and empty flags were misread

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** `Customer=Acme` matched nothing, `min_paths: 10.000` passed, `--through ''` counted every path, and removing an exclusion that was not listed said
"Saved.".

**Cause.** Label keys were lower-cased in lists but not in filters, and an empty or odd value was taken for none.

**Fix.** Labels match in any case, and the others are errors.

**Test.** `TestMistakesAreNamedWithTheirLine`, `TestScripts`.

**Cost.** Scripts that passed an empty flag now fail.

**Attempts that failed.** None is on record.
