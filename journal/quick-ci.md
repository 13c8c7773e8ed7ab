# A CI of ten minutes

CI took 1,528 s on 32 cores, as four passes in series: the tests that go by the real clock, those that only compute, and both again under the race detector.
Timing every test showed that no package needs over 150 s without the detector. With it the planner alone had been seen to take 23 minutes, and it has no goroutine.

| Change | Why |
|---|---|
| A package is raced only if its source starts a goroutine or guards against one | A search decides that, so a package that gains one is raced without anyone remembering to list it. Racing all but the planner, its rivals and the cluster simulation took 309 s |
| Computing, linting and known issues run beside the tests by the clock, at a lower priority | Those tests mostly wait, but fail if they are starved. The two passes by the clock stay in series |
| `-short` plays one seed of each story, and leaves out browsers, real routers and scenarios in real time | CI never uses it |

A first run beside other work, at a load of 240, showed what the lowest priority costs: two planted bugs of the simulation ran into their own limit of four minutes,
and a rolling restart did not get round its servers in time. No test was changed for that. The computing tests now have `nice`, and only the rest is idle.

`knownissues` used to pass whether or not a bug showed. Now a row fails if its bug does not show or its set-up fails, and so does a row of the README that has no test.
The price is that a change to the planner's random stream can need new seeds there.

On a quiet machine of 32 cores with warm caches, the whole run takes 518 s, with five incidents on FRR routers that it did not have before. The two passes by the clock are its critical path, at 204 and 305 s.

## In series again

The suite has since doubled. On a machine that was 1.5 times slower, the first pass by the clock took 660 s beside the computing, and [a test failed](flaky-tests.md#scampers-rounds-that-never-agreed).
A low priority does not keep a sibling thread, the memory bus or a shared host free. So the passes by the clock now run alone, eight packages at a time, after the lint and the compiling. A steady CI is worth some minutes.
