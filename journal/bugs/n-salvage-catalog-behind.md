# A salvaged shard was ahead of its catalog

- **Found by** an independent model testing the operator's tools. Its variants were found while fixing it.
- **Showed as** a new failure listed with a lost event's paths. With new ids after a restore that was gone, but an event that only the shard had kept 150 paths not current after their repair, and a round that only the shard had closed gave wrong inferences in the next failure.
- **Cause:** salvage takes each group as far as it goes, and everything else counts on the catalog being the newest.
- **Fix:** in a restored cluster a shard settles the open rounds that the catalog lacks. It tells the catalog of live rounds that it has closed, and its planner hears of those only once they are closed there too. A new pool takes up no closed event from before the restore, whose next round may have been used.
- **Test:** `TestASalvagedShardClosesTheRoundsThatItsCatalogLacks`, `TestASalvagedCatalogUsesNoRoundThatAShardHasClosed`. What the planner is kept from hearing was checked only on real processes.
- **Cost:** a flap across a restore goes on as a new event. The catalog's checkpoint and the pushes have a new field. A round that the shard had merged into a lost event is shown as settled, without that shard's paths. A shard that lags behind edits that the catalog has forgotten still lacks them, and `salvage` says so.
- **Failed attempts:** closing the lost rounds as undone left their paths not current for as long as the failure lasted.
