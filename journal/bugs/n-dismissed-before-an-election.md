# Paths that were dismissed between an outage and an election

The twelfth independent check began a detour 3 s before it killed all servers, and stopped a leader 10 s after their return. Two of the 180 moved paths stayed `inferred_unchanged`.

Both had been traced before the outage. The first leader afterwards ruled them not spreading when their 14 s were up, and meant to trace them again. That intent was only in its memory.
The next leader found them stored outside the site, and over 12 s older than its first sign. With outages of 11 s, a story shows this on both seeds.

| Option | |
|---|---|
| Leave such changes undecided for longer | Any deadline can have an election just after it |
| Read the shard's recent changes at every new site, as a black hole does | Not run. A depeering has hundreds of sites, and each would read every recent change |
| **Read the dismissed changes once for each leader** | Chosen. A site whose hop has not answered since has those traced again that left it in the three minutes before |

A new leader does not know when a hop last answered. So it can take in a path that had left the same hop by itself in those minutes.
