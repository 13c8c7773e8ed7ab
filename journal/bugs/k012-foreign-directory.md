# Another cluster's directory was served

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** The server was ready, and said "Saved." for writes that the cluster never got.

**Cause.** It believed its disk's roster over its configured peers.

**Fix.** A disk that has never heard of its peers is held until they show the same cluster. See [Damage](../damage.md).

**Test.** `TestAnotherClustersDirectoryIsNotServed`.

**Cost.** Such a start waits for its peers.

**Attempts that failed.** Refusing any difference between the two was rejected: it breaks growing and shrinking.
