# `events` got no answer on a large cluster

- **Found by:** a run on twelve separate servers ([`eight-times.yaml`](../twelve-servers/eight-times.yaml), 128 shards).
- **How it showed:** With some 80 open events, one of them of millions of paths, `changewatch events` got no answer in 20 s. It happened twice, the second time with no load of reads. `changewatch event N` answered within 5 s.
- **Likeliest cause:** A page's work has no bound, and a client gives up an attempt after 10 s (`client.MaxAge`). The command asks for effects, and each effect asks all 128 shards for a ranking and a sample.
  `AddEffects` means to start none after 1 s. But it looks at the clock before it waits for one of its four places, so the fifth starts however late, and a page takes as long as two effects.
- **Fix:** None yet. A page needs one deadline for all its work.
- **Test:** `TestAPageOfEventsIsAnsweredInTimeIfEachOfThemIs`, which is expected to fail. With effects of 6 s each, a page of five takes 12 s.

## Measured

The servers' metrics have only sums. Server 0 spent 12.8 s in four lists that ended by 300 s, and 11.8 s in five by 313 s. Each would fit one attempt that was cut off at 10 s.
No profile covers those calls, and the time of one effect was not measured.

## Guessed

That the test's fault is what the run met. Two more things make a list slower than one event, and either may matter more:

- Before any effect, the first page asks all shards three times in turn: for counts, for what was watched in all of history, and for exposure to up to 20 rounds. `event N` asks about one round.
- A client that waits asks further servers, each of which works out the same effects from the same shards.

The number of events may matter little. Most were background changes (64 of 69 in one part), which the command leaves out.
