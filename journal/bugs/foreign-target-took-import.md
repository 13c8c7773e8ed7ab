# A foreign route's target took an imported address

**Found by.** A tester, a model.

**How it showed.** The address kept the victim's labels and no weight after the alert.

**Cause.** The catalog does not know imported destinations, so the address seemed free.

**Fix.** The shards are asked, and an address with labels of its own is passed over.

**Test.** `TestATargetIsNobodysDestination`.

**Cost.** A page may wait 2 s for a silent shard, whose imports are then not known.
