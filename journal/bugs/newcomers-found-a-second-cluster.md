# Servers that had just been added founded a second cluster

**Found by** seeds 3360 and 3417 of the simulation's `restarts`, in a run of thousands. It came with the fix for [a founding that nobody heard of](../founding.md#a-founding-that-nobody-heard-of), and was never released.

**How it showed.** Three new servers had heard of the cluster, and of no election yet. They were restarted with `peers` that named only each other, while the founders were out of reach. They founded a cluster, which had a second leader of the catalog.

**Cause.** Such a disk is taken for empty, and its founders are noted so that they are asked first. But a note counted only for a server that it named, and a newcomer is no founder.

**Fix.** A note counts whether or not it names the server. Keeping such a disk instead was tried first, but that was a second rule for what the note already does.

**Test.** `TestNewcomersThatHaveMetAClusterFoundNoOther`.

**Cost.** To found a new cluster on such a server while the first one is down, its note must be deleted. It says so.
