# A salvage that lacked a shard gave a false all-clear

**Found by.** A tester, a model.

**How it showed.** 20 s after the restore, an outage's alert closed with its paths still dark.

**Cause.** A salvage marked the shards that it had in an old copy, and not those that it lacked. So nothing asked the alert's witnesses.

**Fix.** It marks every shard that it does not have whole.

**Test.** `TestASalvageMarksTheShardsThatItLacksOrHasOld`.
