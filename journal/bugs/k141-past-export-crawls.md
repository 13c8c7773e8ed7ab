# K141: `export routes --at` in effect never ended

- **Found by** an independent model testing the clients.
- **Showed as** 30,000 of 250,000 routes in two minutes. All now take 5 s.
- **Cause:** each page read the past of every path in order to choose, and that used up its quarter of a second, so it held 256 paths.
- **Fix:** a page reads the past from where it begins, only of the paths that its filter lets through, and only until it has enough.
- **Tests:** `TestPagesOfAPastTimeDoNotEachReadEveryPath`.
- **Cost:** nothing. A count still reads every path in one call.
- **Failed attempts:** none.
