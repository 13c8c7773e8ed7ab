# `quality` left out a router's links at an exchange, and gave a port another's delay

**Found by** an independent model, testing the running cluster.

**How it showed.** A router's history showed only healthy links while one at an exchange was slow. A healthy port showed the delay of a link with a silent far end.

**Cause.** Links were chosen by the hop that they are stored under.

**Fix.** A router with a port on a shared subnet has its links found by their near end too, and that port is refused, as in `impact`. A port's name leaves out the links that lead on from it.

**Test.** `TestQualityOfARouterOrPortIsThatOfItsOwnLinks`.

**Cost.** Such a router's history reads every page of each minute. Not measured.
