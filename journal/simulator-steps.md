# Shared rate limits without a race

## The problem

A router's ration of replies is shared by all vantage points, and `eval` runs those on many cores. If each probe took a
token as it was routed, the winner would depend on the scheduler, and one seed would give different scores.

## The options

We weighed two on paper and built the second.

- Drop by hash, with a probability taken from the router's load in the step before. It needs no barrier, but a burst
  inside one step would go unpunished, and a burst is just what a planner does when an event begins.
- Route a whole step in parallel, then sort the probes by time and apply the rations on one core. It is exact.

Virtual probers all send at the same instants, so ties are broken by hash; otherwise the first vantage points would get the
last replies of every second. A test checks that eight of them share one router evenly, and that one core and seven give
the same replies.

## In real time

`changewatch sim` uses the same steps, one a millisecond. At 240,000 probes a second it lost nothing in the first run, but a
reply left 353 ms late. Shortest-path trees were still being worked out on first use. With all of them worked out before
the clock starts, the worst was 72 ms. Both runs were on a busy machine.

That profile also showed the stepping goroutine 84% busy. We had read the wire benchmark as 0.4 µs a probe, but that run had
used all cores. On one, a probe to a random destination costs 2 to 3 µs, spread over many cache misses. A step now
uses more cores when it has a backlog.
