# Changing a cluster while it runs

## Rolling upgrades

**The problem.** Both upgrades so far needed every server stopped, since a new build's entries would be misread by an old one. CBOR drops unknown fields without a word, so that would not even fail.

| Option | Verdict |
|---|---|
| An entry in each group's log that switches its rules | Not built. Leaders decide and machines only store, so what needs gating is what a leader may *write*. Calls between servers would be left out too |
| A version in the catalog alone | Unsafe. A shard's entry can reach an old build before the catalog's does. As a broken build, no seed in 1,000 caught it, since reports nearly always bring the roster first. A script does |
| An operator's command to finalise | Not built. It keeps the way back open for longer, but a forgotten step leaves a cluster on old rules for good. Holding back the last server does the same |
| **Logged in the roster, carried by every packet, stored before the rest of that packet** | Chosen. It costs a byte a packet |

A server can be put back between its report and the entry. It then refuses, which costs time and no answer. An old build fails in one place, `Flush`, through which all that the core does must pass.

No rule depends on the version yet: this release is version 1. A later one raises `replica.LatestVersion`, and asks `Node.Version` before it logs, stores or asks anything new.
Structs that are encoded `toarray` cannot gain a field at all while builds are mixed. Nothing checks that a change which needs a version gets one.

The workload `upgrades` gives each version longer entries, rolls releases out, and puts servers back at the worst moment, among all the usual faults.
200 seeds had 357 new versions and 87 refusals, and no breach.
