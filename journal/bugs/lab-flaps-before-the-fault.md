# The FRR lab flapped before any fault

**Found by** a model, in one run of CI on a busy machine. `router-drained` failed its check `quiet`: an event had twelve rounds, one every 10 s, before the fault. Nothing showed whether the routers or Changewatch were wrong.

**The cause** was the lab, and Changewatch was right. The lab put its interfaces into OSPF, then started OSPF, and then gave the router its id. If the machine paused between the last two lines, hellos went out under an id that FRR had chosen.
The far end then had two neighbours on one link. One that had got as far as `ExStart` sent its database description every 5 s, which reset the true adjacency every other time, until the dead interval of 120 s ran out. That is twelve rounds.

Our first guess was wrong: a hello timer left at 10 s beside a dead interval of 4 s. It fits the period too, but the lab sets both.

**The fix.** The id comes first, and an interface joins its area last. A run with a wrong answer now also prints each router's own changes of route, its OSPF log and its neighbours.

**The test.** [jitter.py](../incidents-in-ci/jitter.py), run beside the lab's scripts, pauses at random between those lines and then watches the routers for 25 s.

| 100 starts | Had a second neighbour | Changed routes after "converged" |
|---|---|---|
| Before | 97 | 9; the one that we read in full flapped every 10 s |
| After | 0 | 0 |

**The cost** is none. No check, limit or timing of the incidents changed.
