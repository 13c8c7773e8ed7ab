# What applying the log costs, and a server's memory

At `eec6226d`, applying took 12% of a full-size server's time in the events, 18% when calm and up to 24% after a repair. That is 5 µs a probe on each of three replicas.
**The aim was a third of that. It fell by a fifth to a third in events and after repairs, by a tenth at most when calm, and its garbage by half.** The rows that a log writes are byte for byte the same, so nothing is gated.

## The roofline

Over 2 GiB of huge pages, these virtual machines take 290 ns for a read that depends on the one before, and 60 to 70 ns for each of many that do not.
A second line of the same 4 KiB costs almost nothing more, so we take the cost to be the walk of the host's page tables.

A confirmed check must read about nine such pages: the destination's number, its stamp, its flags, its place in the tree, its leaf, two or three of nodes, and a hop's address.
That is 0.6 µs side by side, and with 0.3 for decoding and the rules, **0.9 µs.** Only one result in 37 is a trace, but traces and the decisions on them are two fifths of the time.
Each runs through some hundred functions once, with cold code and data, and we have no honest count of their least.

| Seconds of `State.Apply`, three servers, 40 to 135 s of `bad-day.yaml`, before | |
|---|---|
| All | 168 |
| Fetching results' routes ahead | 36 |
| Checks, after that | 34 |
| Traces | 32 |
| Decisions | 22 |
| Decoding | 16 |
| Retrying claims | 9 |
| *Across those:* searching bitmaps; Go's maps; allocating | 14; 13; 11 |

## Method

[`slice.yaml`](applying/slice.yaml) with two shards gives each the load of one at full size. [`record.go.txt`](applying/record.go.txt) has `eval` write their logs, and
[`replay`](applying/replay/main.go) applies one, emptying the second cache and the TLB before each entry. It prints sums of the rows and of each part of the checkpoints.

The machine was shared, and one build took from 14 to 20 s for the same work. Two builds on neighbouring cores showed no gain where there was one of a fifth.
So old and new ran **on one core at once,** by the thread's own clock. Each step below ran once on each log, and a step under 3% is within the noise.

## Each step

Seconds for both logs, without the step and with it.

| Step | To 135 s | After the repairs | Garbage, MB |
|---|---|---|---|
| 1. Fewer waits, as listed below | 9.4 to 7.7 | 14.6 to 11.6 | 4,940 to 4,260 |
| 2. Freezing without garbage; a quicker `Diff`; smaller trees | 7.5 to 7.5 | 12.9 to 12.2 | 4,260 to 3,560 |
| 3. Sieves before batches and closing rounds | 7.8 to 7.6 | 11.0 to 10.8 | the same |
| 4. Seven sets in one byte of flags; pages found without a table | 8.7 to 8.4 | 11.5 to 11.2 | the same |
| 5. Tighter loops in `routeset.Warm` | not told apart | | |
| **All,** with the books' kept excerpts, which came meanwhile | **9.6 to 7.7** | **15.2 to 10.7** | **4,950 to 1,820** |

The steps do not multiply to the whole, which shows how far to trust them.

Step 1 has these, which were not measured apart:

- `routeset.Map`, with linear probing, for the shelves, the doubts and the overlay. A map of Go's waits four times in turn.
- Every trace, and every check of a suspected path, asked each wide round for the path's state twice, to find a claim. A flag now says whether any has one.
- A rule that needs only the rounds which reported a path asks two bitmaps of each, where it asked up to 24.
- Every mismatch looked each hop up in a map keyed by a name and an address, to see whether it varies. A bit for its hash now comes first.
- Overlaid routes, shelves and remembered replies are fetched ahead too, and so are the paths of a decision.
- `doubtDiscovered` visited the paths through each hop of the detours. It now visits their union: 0.54 s to 0.24.
- `watched.Paths.With` made 17 MB of bitmaps a second to find that nothing had changed.

Step 5 took a batch of checks from 763 ns each to 601 in a trial of its own, and a second trial gave 1,521 with no fetching, and 899. The replay showed nothing.
We kept it because it needs no pool and is no longer than the old.

**On real servers,** one of three ran `eec6226d` and two ran steps 1 to 4, so all applied one log at one time. No promise broke.

| `State.Apply` | Old | New, a leader | New, no leader |
|---|---|---|---|
| The first 10 s, too short for its few samples | 0.4 s | 0.8 | 0.4 |
| 10 to 40 s | 2.0 s | 1.9 | 1.8 |
| 40 to 135 s | 8.9 s | 6.5 | 5.8 |
| 135 to 200 s | 11.5 s | 7.9 | 7.5 |
| Garbage | 1,870 MB | 900 | 750 |

## Memory

Of 6.1 GiB live at 135 s, trees were 2.0, stamps 1.1, the index of hops 0.5 and the numbering of addresses 0.3. None holds a pointer, and the store has under a tenth of the objects that the collector marks.

- **Nodes** went from 80 bits to 67. Of them 95% have under 16 below, so a subtree's size takes a byte, and a small table has the rest. By count that saves 190 MiB at full size.
  The flags take 100 MiB where the sets that they replace took up to 60.
- **`Tree.FindID`** searched by reading nodes, a dozen waits. A bit now marks where each hop begins in the index, and it reads none. It was 0.7% of a server, and was not measured afterwards.
- **The collector's room** was 1.2 GiB whatever the garbage. It is now the least that keeps the collector to 4% of the rest of the program, between a tenth of what is live and the old figure.
  [A stand-in](applying/garbage/main.go) with 4.6 GiB live and 250 MB of garbage a second went from 6,002 MiB resident to 5,763, and its collector from 1.2% to 3.1%.
  **That is less than the 650 MiB by which the room fell.** Its heap had been larger while it loaded, and the runtime keeps a tenth more than is in use. Its peak over the whole run did not fall at all.
  A server's peak comes later, in the events, so it should gain more. That was not measured here.

## What failed, and wrong guesses

- **A small array of what the meter reads of each link** ([patch](applying/meter-passages.patch)). `BenchmarkMeter` gave 2.2 to 2.9 µs a probe against 1.7 to 2.2, and the profiles were level.
- **We expected 8% of the sieves,** since a path was looked for in 14 batches and 10 closing rounds and found in two and one. The bitmaps that it missed were small, and so were cheap.
- **We took `debug.SetGCPercent` to stop the world,** eight times a second. The runtime's source shows that it only takes a lock.
- A checkpoint's copy of the doubts lacked their flags, and wrote none. The sums of the checkpoints showed it, and so did a dozen tests.

## Not built

| | Estimate | Why not |
|---|---|---|
| The leader marks the checks that agree, and followers read no tree for them | 10% of applying | The leader would read twice, before its probers' acknowledgements |
| A path's leaf beside its place, by destination | One wait of seven in every read of a route; 150 MiB more | About 1% of a server |
| Stamps of 8 bytes | 380 MiB less | Two times to the millisecond need 65 bits once routes are months old. It would help only in a benchmark |
| The index of hops packed to 19 bits | 190 MiB less | Planners take slices of it in a dozen places |
| `first` and `leaf` as steps from a base | 240 MiB less | A further wait in every span, or every route |
| An index of the paths traced lately, for `MeasuredAfter` | 0.2% of a server | It must be pruned, and the scan is sequential |

## What is left

On the real servers, fetching ahead is now 29% of applying, traces 20%, decisions 20%, checks 15% and decoding 8%. Outside the first, no function has 4% to itself.
A probe costs 4.3 µs there, on a machine with twice as many threads to run as cores. Another halving would take fewer rules for each trace, or replicas that do not all apply them.
