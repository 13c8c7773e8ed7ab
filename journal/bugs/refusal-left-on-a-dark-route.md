# A mended path stayed stored as cut off, with its refusal's hop

**Found by** a model, when [a change to the search](../lazy-search.md) gave `TestRationedRefusalsOfSilentDestinationsAreMendedOnSixtySeeds` other random numbers. One play of 180 failed.

**How it showed.** A silent destination had been refused. After the repair its route read `a1 a2 a2 (dark)` for good, though it was traced six times.

**Cause.** A remap that met the repair came back dark with the refusing hop carried over. Why it carried that hop was not traced. The planner took any dark route to have lost its refusal, and so asked for the gap at once, which the store filled in from the stored route.
Where that trace replaced the refused route in the path's course, nothing said any more that the path had been refused.

**Fix.** A dark route that is longer than its gap is first traced as dark, as a refused one is. `GapBefore` takes it for the refusal that it was.

**Test.** `TestARefusalThatIsLeftOnADarkRouteIsCleared` alters the first trace of each path so. It failed on four seeds of four before, and on one of four with the first half of the fix.
