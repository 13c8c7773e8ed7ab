# A prober that could not measure kept its lease from a standby

- **Found by** an independent model, reading the code.
- **How it showed:** One that heard no server, had a full spool or was blind went on renewing its lease, and its vantage point was not probed.
- **Cause:** Any call renewed the lease.
- **Fix:** After 5 s of such calls, and only while another prober asks, the holder is refused. Its lease then runs out as usual, so no two send in one second. A call says whether the prober has a running lease.
- **Test:** `TestAHolderThatCannotMeasureGivesWayToAStandby`, `TestAStandbyThatIsNoBetterCostsLittleProbing`.
- **Cost:** If both are blind in one IP version, each handover stops the other version's probes for 9 s. The wait grows to ten minutes.
- **Left:** A prober of 0.3.0 that stops hearing its servers does not say so, and keeps its lease.
