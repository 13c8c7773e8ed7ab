# When empty servers may found a cluster

## The problem

A wiped machine whose `peers` name only itself, or only other wiped ones, founded a second cluster if no member called within 2 s, and acknowledged writes.
[We had argued](bugs/k056-first-server-of-a-grown-cluster.md#what-remains-and-why-it-must) that nothing tells it from a new one, since "the key is the same before and after". But the key's *age* is not.

The simulation then found it unprompted, in 1 of 500 seeds of `members`: all the founders were to be replaced, and three new servers that named only each other founded a cluster during a blackout.

## Options

| Option | Verdict |
|---|---|
| Always ask for a flag | Every documented first start breaks |
| Mark the key as used | The server cannot write its key file, and a wiped machine gets the operator's copy, which is unmarked |
| A separate founding token, deleted once used | One more file to copy at the first start, and whatever provisions the machine puts it back |
| Refuse `servers add` until `peers` name a majority | Breaks the documented way to grow, and does nothing when all are wiped |
| **The key has its date, and founds only for 24 hours, or with `--found`** | Chosen, and the only one built |

An hour would close more of the gap, but a first installation on three machines can take longer, and should not meet a refusal. The date is in the certificate's subject: its validity must stay boundless, so that a wrong clock cannot break TLS.
A clock that is over a day *before* the date does not found either, since a wiped machine may start in 1970. Keys of earlier releases have no date, and nearly all have a cluster, so they count as old.

It also covers a case that was not listed. If every server was wiped, with complete `peers`, they used to come back as an empty cluster without its exclusions. Now they say to restore.

## What is left, and why it must be

A server acts on its settings, files, clock and packets. In each of these cases all four are the same as in a run in which it must serve, for as long as the other members are out of reach.

| Case | The run that it cannot be told from |
|---|---|
| Wiped in the key's first day, or with `--found` left in its command | The documented first start |
| Wiped, with no key | The first start on loopback. All the members are then on one machine, and the [note](bugs/k056-first-server-of-a-grown-cluster.md#a-note-beside-the-directory) covers a deleted directory |
| The whole machine is rolled back to when it was the whole cluster | A lone server that was switched off for a while, and must come back with nobody there |

Any wait is shorter than some cut. So the rest is for `peers` that name a majority, which `status` asks for. Such a server still stops when a member calls.

## A founding that nobody heard of

Seed 89 of `plain` showed another way to two clusters, once elections' timing had changed. The first server founded one and was cut off before anyone heard. It was wiped, and founded another. Then it got its old disk back, and was of "another cluster" for good.
A disk that has seen no election holds nothing, so it is now taken for empty (`TestADiskFromAFoundingThatNobodyHeardOfJoinsTheLaterOne`).
