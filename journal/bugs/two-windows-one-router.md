# Two ports of one router page, though each has a window

**Open.** **Found by** a tester, a model, on real processes.

**How it shows.** Two customers' ports on one router are shut together. Each has its own window, with `--allow-unreachable`. Both customers' rules page after 25 s, in two runs of two, and in a third on a build from before [the fix for one port](allowed-port-pages-in-reroute.md). Nobody is paged in the window if only one port is shut, or if one window names both.

**Cause,** by reading. One event has both ports' paths, and is sure of the router. Neither window covers it, since each has only half of its paths. A window excuses a path on its very link only while the cause is a guess.

**Why it is open.** A window must not hide a fault of its link's router. A fix has to judge an event by all open windows together, and that was too large for the time left.

**Test.** `TestTwoPortsThatAreDownAsPlannedPageNobody`, which is expected to fail.
