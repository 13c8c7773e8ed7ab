# A listed destination could show another AS than was asked for

**Found by.** The twelfth independent check, by reading.

**How it showed.** A test that changes the origins before each read of the catalog got such a row.

**Cause.** The rows' origins are read after the shards have chosen by them.

**Fix.** The page is made again if a row does not pass the filter, as it already was for labels.

**Test.** `TestAListedDestinationHasTheOriginThatWasAskedFor`.

**Cost.** None.
