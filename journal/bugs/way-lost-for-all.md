# One vantage point's balancer spoke for the others

**Found by** two stories, on 20 seeds.

**How it showed.** One vantage point lost a way of a per-packet balancer. Its moved paths were `inferred_unchanged` and current, or the others' unmoved ones were `changed`.
Paths that crossed such a hop steadily also had their reports taken back, one origin after another.

**Cause.** Evidence was shared where it does not carry over. A reply from the other way counted as a stay, though a lost way gives the same. A way that one vantage point had found gone ceased to vary for all.
And the stays of paths that only meet a hop by turns were witnesses for those that always cross it.

**Fix.** A way is gone only where it was tested. The other way's reply is a stay only once the vantage point has seen the site's own hop. Paths that meet it by turns have legs of their own.

**What failed.** Excusing only traces at the other vantage points. Their checks then proved hundreds of false moves.

**Test.** `TestAWayIsLostAtOneVantagePointOnly` and `TestSwapOfAHopThatABalancerAlsoUsesIsFound` failed on 4 of their 60 plays, and now on none.

**Cost.** Each vantage point tests a lost way for itself, at about 50 probes.
