# Paths that were added on a detour kept its failure open

**Found by** an independent model, testing the running cluster.

**How it showed.** "660 paths rerouted, going on", two minutes after all were home.

**Cause.** They had no known home, so they alone decided, and never came back to the failed detour.

**Fix.** A path that was first seen during the earlier event has a home that is not known. It has gone there once a trace finds it whole and off the detour.

**Test.** `TestPathsThatWereAddedOnADetourDoNotKeepItsFailureOpen`.

**Cost.** The panel reads such paths' histories. [The figures](../claims-and-evidence.md) are in the journal of claims.
