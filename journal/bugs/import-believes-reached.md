# The `Import` call believed a claim of `reached`, and carried hops came to pass for measured

**Found by.** A model that read the journal for faults which the known issues left out.

**How it showed.** A record that ended at a router was served as `reached`. A record with carried hops and no `own_flow` had them as measured once its row had aged out.

**Cause.** Only the reader of JSON lines judged such claims. A route's stored source has no value for another tool's trace with carried hops.

**Fix.** `route.Record.Shown` judges the claim for the call and for JSON lines alike. The call's `Record` has the `alias` mark that the lines had.
Only our prober carries hops, so such a record is stored as one of its flow, whose marks last. An event's export is the one file that has them.
The bulk format needs nothing: only this program writes it, from routes that it has judged, and it has its own bit for a route that ends at its destination.

**Test.** `TestAnImportedRouteClaimsOnlyWhatItsRepliesShow`.

**Cost.** A caller that imports a destination which answered from another address must now set `alias`. The command line of 0.3.0 does not, so such routes of other tools are stored as `gap` until it is upgraded.

**Attempts that failed.** Importing such carried hops as silent broke `TestJSONLinesLoseNothing`. A fifth source would do too, but sources are stored in two bits.
