# K66: a vantage point that was removed and added again tracked nothing

- **Found by** independent models testing the prober, the clients and the operator's tools.
- **Showed as** an online vantage point with 0 paths and no problem named.
- **Cause:** the common list went only to names that the shard had never had.
- **Fix:** it also goes to one that stood removed and has no paths. One that is already stranded needs removing and adding once more.
- **Test:** `TestOnlyAnOperatorBringsAVantagePointBackAndThenItGetsTheCommonList`.
- **Cost:** nothing.
- **Failed attempts:** none.
