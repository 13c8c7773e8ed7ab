# Salvage from several damaged directories

## The problem

`salvage` had been mended one report at a time, and an independent model still found four faults: a zeroed log of 0.1.0 lost half the routes without a word,
one read error gave nothing, one table could cost every shard with exit 0, and the shards of two servers could not be joined.
So this time we measured the kind. [`sweep.py`](salvage/sweep.py) cuts, zeroes, flips, deletes and makes unreadable every file of a directory in turn, at seeded places,
and compares the backup with that of the whole directory. The directories are the fixtures in `internal/server/testdata`.

| Directory | Build | All | Part, with a warning | Nothing | Silent loss |
|---|---|---|---|---|---|
| format 1, `server1` | before | 35 | 7 | 22 | 9 |
| | after | 48 | 15 | 10 | 0 |
| format 1, `server3` | before | 43 | 10 | 39 | 9 |
| | after | 64 | 15 | 22 | 0 |
| format 2, `server1` | before | 72 | 62 | 9 | 0 |
| | after | 91 | 52 | 0 | 0 |

The changes were measured together. Each is for other files, which the table below names. `TestNoDamageToOneFileIsSalvagedInSilence` runs such a sweep on all three formats.

## What changed

| File | Change | Why so |
|---|---|---|
| a log without receipts | It is judged by its end. Pebble's closing mark means whole. A bad record or an empty file gets a warning. A whole last record with no mark gets a note | Pebble takes all three for a proper end. A kill leaves the third, so it cannot be a warning, and a cut at that very byte cannot be told from it. A server's first start on such a directory warns too |
| any log | The log ends in the first file that is not closed | It used to end in the last file that let Pebble open, and Pebble opens across a missing one. A log that is already in tables is never opened, so its damage ends nothing |
| any file, read error | Every failed read is damage while salvaging | We had listed the errors that count, and EIO was not among them |
| manifest, markers | A marker is made up from the names. With no manifest, all writes are sorted by their sequence numbers and done again in memory | We had [rejected that](bugs/n-salvage-damaged.md), as ingested tables have no numbers. But none of those is under 2 MiB, so the method can tell when it is safe, and refuses otherwise |
| a table | Each shard's log and rows end a table | A flush now writes up to two files for each shard, where it wrote four in all. Tables are 2 MiB at most when flushed, so a busy server should see little change. With 16 shards and 128,000 imported traces, three alternate runs restarted in 2.6 to 3.0 s before and 2.6 to 3.1 s after. Full size was not measured |
| rows, under a log that was never cut | The log makes them again | This helps only in a cluster's first minutes, but costs three lines |
| history | An unreadable day of one vantage point comes from another copy, or is left out | History is most of a disk, and one bad sector in it cost the shard's routes and all 30 days. The range is hidden at every level, so no deleted row comes back |

## Joining

Each group comes from the copy whose log ends latest, by term and then index: Raft's rule for a leader, and for its reason. Groups from different moments were
[already borne](bugs/n-salvage-catalog-behind.md). History is borrowed only from a copy that is not ahead, since rows name addresses by numbers that the log gives out.
At first we trusted a lender whose log was as long. But it may not have applied that, so it is the checkpoints that must compare.
Directories of different clusters, and one that is known to have forked, are refused, because their terms do not compare.

## Not done

- A table whose footer or index is gone gives nothing. What remains under "nothing" above is damage to the one or two tables in which 0.1.0 kept everything. Its blocks could be carved out by their checksums, but what they held is in no known range, so nothing could be said of what is missing.
- A shard whose log cannot be read is lost, though its checkpoint is there. Its rows are ahead of that, and would name addresses that have no number.
- Exit 1 for any loss was rejected. With `--replicas` one directory always lacks shards, and released docs promise a backup then.

## The test that failed once

`TestAnEarlierReleasesDirectoryIsSalvagedWhole` once got 0 vantage points, after 26 s on an overloaded machine. It decoded any response as an answer, so a refusal looked like an empty list.
We made it print the response, and froze the test's process with SIGSTOP, for longer than the 4 s that a read waits for its quorum.

| Running time between freezes | Failures |
|---|---|
| 0.6 to 0.9 s | 0 of 6: the questions mostly fit between two freezes |
| 0.14 to 0.42 s | 3 of 8, each `unavailable`. One was the very failure: "vantage_points has 0 items, not 2", after 29 s |

No run had a wrong answer. The fifth promise allows the refusal, so the test was wrong. It now asks again after `unavailable`, as a client does, and still fails at the first answer that differs. Under the same freezes it passed 8 of 8.
