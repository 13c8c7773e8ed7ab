# A selector that a server did not know meant all

- **Found by** an independent model, testing the running cluster.
- **How it showed:** `vantage-points remove --vp-label` at servers of 0.2.0 removed every vantage point.
- **Cause:** Protobuf drops unknown fields, and no selector means all.
- **Fix:** Servers refuse unknown binary fields at any depth. Released servers refuse them only in JSON, so the Go client sends the calls that select vantage points as JSON. Checking the labels of the returned list would not have helped `pause`, which sends no names.
- **Test:** `TestAFieldOfALaterReleaseIsRefused`, `TestLabelsAreRefusedByAServerThatWouldIgnoreThem`.
- **Cost:** One walk over each request, not measured. A later client that sets a new field is refused until the servers are upgraded. Path filters in reads are still dropped by 0.2.0.
