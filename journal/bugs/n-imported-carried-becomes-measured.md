# Carried hops of an imported route read as measured once its row had aged out

**Found by.** An independent model testing the operator's tools.

**How it showed.** A route that was exported with carried hops and imported lost those marks with the day of its row.

**Cause.** Without details, an import passes for a trace in which every hop answered. That is true of other tools, but not of our own exports.

**Fix.** Such a route has a source of its own, which stays with it. Once its row is gone every hop is `carried`, as for a prober's.

**Test.** `TestNorIsAHopThatAnImportHadCarried`.

**Cost.** A spare value of a stored field, within format 2. A record with carried hops and no `own_flow`, which no export writes, still loses them.

**Attempts that failed.** None.
