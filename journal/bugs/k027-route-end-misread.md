# A route's end was misread

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** A target that answered from another address was not reached. Replies past the destination, borrowed addresses and short mtr reports gave false routes.

**Cause.** A route was `reached` if its last hop had the destination's address.

**Fix.** The kind of reply decides, and otherwise the way in which the tool stops. See [Route ends](../route-ends.md).

**Test.** `TestWhereARouteEnds`, `TestArrivalFromAnotherAddress`, `TestPublishedEndings`.

**Cost.** Echo requests are 4 bytes longer.

**Attempts that failed.** Cutting a trace at the first reply from the destination's address: some 1,200 public Atlas traces refute it.
