# A page or count was torn across shards

- **Found by** an independent model, testing the running cluster.
- **How it showed:** 6% to 8% of pages had both the old and the new destination of one edit.
- **Cause:** Each shard answered at its own edition.
- **Fix:** The question names the catalog's last edit. A shard waits for it, and refuses once there is a later one; the answer then starts again. Servers of the last release ignore the field.
- **Test:** `TestNoPageOrCountIsTornAcrossShards`.
- **Cost:** Such reads wait for an edit that is under way, and fail as unavailable after 4 s. At first they gave up after 20 attempts, which refused half of them beside 16 clients that kept editing.
