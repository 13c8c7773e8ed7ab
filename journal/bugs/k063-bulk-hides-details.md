# K63: a bulk import hid round-trip times

- **Found by** an independent model testing the clients.
- **Showed as** 100 of 200 rows with round-trip times, after history and bulk routes were imported in either order.
- **Cause:** a bare late row had the key of the detailed one, and a reader preferred a bare adopted row to a detailed late one.
- **Fix:** copies have keys of their own, and a reader takes the fullest details. See [the design](../a-paths-past.md).
- **Tests:** `TestABareCopyHidesNoRoundTripTimes`, `TestTracesThatShareATimeGiveOneHistory`.
- **Cost:** five more bytes in the key of an imported row.
- **Failed attempts:** none.
