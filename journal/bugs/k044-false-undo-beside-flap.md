# An event closes as undone while a lasting failure holds its paths

**Found by.** The scorer.

**How it showed.** On 2 or 3 seeds in 100 of `flap.yaml`, with a few `false_verified` paths on about as many.

**Cause.** Either the flap's round takes in the lasting failure, or a side event on that failure's paths follows the flap and closes with it.

**Fix.** **Open.** It was traced. The first kind needs events to be split, which the pool cannot do.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** See [gates](../gates.md#false-undos).
