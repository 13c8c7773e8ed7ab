# K61: `destinations remove --vp ""` dropped the routes everywhere

- **Found by** an independent model testing the clients.
- **Showed as** 0 of 100 routes left, with exit status 0.
- **Cause:** an empty value parsed to no vantage points, which means all.
- **Fix:** it was already gone: `noEmptyValue` refuses any flag of a client command that is given and empty.
- **Test:** `cmd/changewatch/testdata/script/operate.txtar`.
- **Cost:** nothing.
- **Failed attempts:** none.
