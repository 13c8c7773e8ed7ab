# A silent gateway got 7 probes a second

**Found by.** An independent model, testing the running cluster.

**How it showed.** A site was cut off, and then its gateway fell silent. The manual allows two a second.

**Cause.** The prober's own tests of the gateway put it among the targets of its other test, for deafness.

**Fix.** Only probes of tracked paths make targets.

**Test.** `TestASilentGatewayGetsTwoTestsASecond`.

**Cost.** None.

**Attempts that failed.** None.
