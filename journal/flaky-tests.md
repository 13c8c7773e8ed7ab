# What the flaky tests were

Tests that go by the real clock were run in loops under the race detector, on a machine with twice as much work as cores. Most failures were made to
happen at will before they were mended. About half were faults of the product.

| Test | How often | Cause | Made to happen by |
|---|---|---|---|
| A prober whose replies are filtered | once | **Product.** A discovery that ran into the filter was stored as an empty route, and the true one was later a change | losing all replies from each packet of a trace on |
| Agreement with scamper | 4 of about 35 | **Product.** A router refuses for a moment before it has a detour. A hop beyond the break became the event's site, so the detour that rejoined it passed for an undo and opened a second event | the same story in virtual time: 81 of 320 failed, and then 0 of 2,880. The real lab then passed 42 of 42 |
| The same, afterwards | 1 of about 70 | **Product.** An old route was served as one hop long. That is what an earlier event's prediction of a passing break gives, though the run's own data was not kept | two such events in a test of the shard |
| Hints from FRR | up to 88 s of its 90 | **Product.** A hint asked every other path only past the hop, where a short detour has rejoined, and triage traced one mismatch for all | six runs side by side: 8 to 26 s, and 11 to 18 s after |
| Any that starts a server | 2 of 5 runs of one package | **Product,** in the demo and `bench` too. A port was tested by listening and closing, while a child that was being started held a copy of the socket | claiming ports while starting children |
| A rolling restart | 1 of about 20 | **Product.** A stopping server cancelled its calls before it closed their connections. `canceled` reached the client, also by way of a peer, and clients take that for final | stopping a server under 48 streams |
| Router feeds | 3 of 65 | The kernel's free TCP port was taken for UDP | |
| Deferred paths | see [the catalog](catalog.md#the-test-that-failed-once) | The toy prober finished its orders after it had been sent away | a pause at that point: 21 of 24 |
| Old data opens whole | 4 of about 50 | It compared three reads without their `as_of`, and took a page that a busy server had cut short for the list | asking 60 times over; cutting every page |
| Reads find their holders | once | One slow answer has the client shun a server for 3 s, which outlasted the test. | holding one read up for 100 ms |
| The page | once | A click looked up a node, and used it after the page had replaced it. Clicking by position then failed once too, most likely as the page scrolled, so it now clicks inside the page | |

## When silence counts

Only a black hole had needed proof that the prober could hear, and without it was stored as a `gap`. That is a wrong route too.
The first rule tried asked for a reply after every unanswered probe. It cost an idle prober one more packet in four kinds of trace, such as that
of a route which has always ended in silence. The rule kept asks only when the trace differs from the stored route, and costs those nothing.

## Wrong guesses

- The test of holders had been given more shards, on the guess that some server held none. Each held some all along, and the larger test
  failed in the same way. Load did not show it, 24 runs of 24 passing, since it slows all servers alike.
- For the hints, tracing every mismatch was tried first. Alone it changed nothing (11 to 61 s), since two of the five paths had no mismatch.
- For old data, checking the time of only the second read left the mirror case, in which the third is the older.

The race detector's run was mostly one search in the scorer's test, which compared 16-byte addresses in a loop: 207 s of CPU for each play, and under 13 with a map.

## A guess that hid a detour

`TestImpactKnowsADetourOnceThereHasBeenOne` failed in 7 of 32 copies on four cores under the race detector, and in none of 24 without it. It was the product's fault.
An event of a few seconds could guess that the new link was its cause, and `impact` looked for rounds only by their causes. It now also goes by the hops that their paths left.

## An undo that emptied its event

`TestShardsAreAddedDuringAnEvent` failed in 2 of 20 copies on four cores under the race detector: the closed round had 112 or 355 of its 400 paths. That too was the product's fault.
Paths that are back look like paths that never moved, and a shard took its reports back after 15 s at the latest. We infer that a starved pool took longer than that to close the round.
A story that cuts the pool off for 15 s at the undo failed on 12 of 12 seeds. A shard now takes nothing back while nine in ten of its looks find paths back, and the story fails on 1 of 40.

## An open event's audit in the data of format 3

Three tests of released data each failed once on a busy machine, for want of `tally.audit` in the one open round. A leader withholds it, on purpose, once the pool has been silent for 2.5 s.
The test now waits while that audit is absent, and then compares it as before.

The first guess was that a new leader audits afresh, and the first change left the audit out. An independent model showed both to be wrong: stopping the process for 2.7 s took the audit away in 6 runs of 6, and it came back the same.

## Scamper's rounds that never agreed

`TestChangewatchAgreesWithScamper` failed on a slow machine, because no two of scamper's rounds agreed for a minute. Both causes were the lab's, and the product's answers were not involved.
We put the whole lab on one core beside six busy loops, and printed each round. These are the rounds after routing had settled, while the probers ran:

| | Rounds that lacked paths | Rounds with a route cut short |
|---|---|---|
| As it was | 19 of 20 | at least 5 |
| The TCP prober stopped meanwhile | 25 of 32 | none seen |
| At most 16 traces at once | 0 of 21 | 4 |
| Both | 0 of 18 | 0 |

Scamper has to use the prober's flow to take the same branches, so it takes a reset that was meant for the prober as the end of its own trace. That was the first guess, and mending it alone changed little.
The larger loss was of replies, 20 to 40 at a time, and only for TCP. We infer that scamper's packet socket overflowed while it waited for a core. The comparison, its limits and its workload are as before.

## A hijack that went the other way

Running every test by the clock on four busy cores failed only the incident `hijack`: `impact` put 45 of 60 paths on the transit. Ten copies on two cores failed six times.
The first guess, that BMP had run ahead of forwarding, was wrong: stopping the border's `zebra` for 15 s did not show it. The stored routes did. The missing paths went by the peer, and `impact` was right.
The transit had also announced the halves to the far network, and our border prefers what its peer brings, so whichever update came first kept the route. The transit now announces them to us alone, and ten copies of ten passed.
