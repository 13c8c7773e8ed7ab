# A history was out of order after a restart with clocks slightly behind

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** Two traces around a change were dated alike, and the older stayed the route.
- **Cause:** A new leader took a prober's time only if that was over 1 s ahead. Under that, the prober's clock stood still until the cluster's caught up. With a new lease it could stand for a minute.
- **Fix:** A new leader takes any lead of a prober that keeps its lease, and up to a minute from one that gets a new lease. The cluster's clock can so gain a prober's error at each election, which its round trip bounds.
- **Test:** `TestANewLeaderIsNeverBehindItsProbers`.
