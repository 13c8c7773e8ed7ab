# Checking half a million reads for order

## The problem

`bench` must show that no read, at any server, is older than one that had finished before it began. Readers follow
Zipf's law, so in an eight-minute run the most popular path is read some 100,000 times. Porcupine's search is
exponential in the operations that overlap, and during an election hundreds do.

## Options

A path's times only rise. So among the reads that gave one value, the first to end and the last to begin bind more
tightly than any other, and the rest can be dropped without changing the verdict. Both ways, on one path read 250 times a
second with one stale read at the end (`go run ./journal/read-order`, one run on a busy machine):

| Reads | Stall | Every read to Porcupine | Two reads of each value |
|---|---|---|---|
| 10,000 | none | 40 ms, 31 MB allocated | 5 ms, 3 MB |
| 10,000 | 1 s | no verdict in 10 s, 2.1 GB | 2 ms, 3 MB |
| 100,000 | none | 975 ms, 2.0 GB | 9 ms, 41 MB |
| 100,000 | 1 s | no verdict in 10 s, 5.8 GB | 26 ms, 41 MB |

Giving it everything fails exactly where it matters: a breach after a stall. We thin the reads.
`TestThinnedReadsGiveTheVerdictOfAll` compares the verdict with a check of every pair.

## What counts as a write

Routes change rarely, so checking only them leaves most reads with nothing to be out of order with. Each answered probe
also moves the path's last-checked time, and that is checked as a register of its own: about 325,000 writes in a run with
40 vantage points.

## A wrong guess

The check for lost observations first excused any trace on a path that crosses a per-packet balancer, by the
simulator's word, since the shard kept no row for a trace that differed only in hops known to vary. The first run with
a real change among such hops showed that the shard's rule was the wider one: it dropped an acknowledged route of a path
that had no alternatives at all. Now the shard keeps every such trace in the history, and the check excuses nothing.
