# A second loss removed the destinations of a lost catalog

- **Found by** an independent model, reading the code.
- **How it showed:** After a salvage without the catalog, a shard that later went on from an old copy removed every former common destination. A test confirmed it.
- **Cause:** The shard still counted them as common, and took the catalog's lack of them for a removal that it had missed.
- **Fix:** Each leader compares the two lists' sizes once it has every edit, and has the shard take the catalog's if they differ. That changes no path.
- **Test:** `TestAListThatWasLostWithTheCatalogIsNotRemovedAtALaterLoss`.
