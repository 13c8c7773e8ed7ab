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
| Wiped in the key's first day, or on the day that `--found` names (`wiped-on-first-day`) | The documented first start |
| Wiped, with no key | The first start on loopback. All the members are then on one machine, and the [note](bugs/k056-first-server-of-a-grown-cluster.md#a-note-beside-the-directory) covers a deleted directory |
| The whole machine is rolled back to when it was the whole cluster | A lone server that was switched off for a while, and must come back with nobody there |

Any wait is shorter than some cut. So the rest is for `peers` that name a majority, which `status` asks for. Such a server still stops when a member calls.

## A founding that nobody heard of

Seed 89 of `plain` showed another way to two clusters, once elections' timing had changed. The first server founded one and was cut off before anyone heard. It was wiped, and founded another. Then it got its old disk back, and was of "another cluster" for good.
A disk that has seen no election holds nothing, so it is now taken for empty (`TestADiskFromAFoundingThatNobodyHeardOfJoinsTheLaterOne`).

## Growth is the unsafe step

The key's age left its first day open, and `--found` in a unit's command for ever. That first day is just when people try one server, and then add two.

A wiped founder does harm only if the servers outside its `peers` can go on without it. That is never so at a founding. It becomes so at a `servers add`, which is a moment at which an operator is there to be asked.

| Option | What breaks | Verdict |
|---|---|---|
| Always ask for `--found`, or for a command against running servers | Every documented first start, and every script that waits for `/readyz` | No |
| A ticket beside the first admin token, which the command line spends | Every program that begins with HTTP | No |
| Refuse any growth until `peers` name a majority | The documented way to grow, for ever, though an old key is safe | No |
| **Refuse a growth only while some server may still found, and only if the rest would be a majority** | One restart, in the key's first day, at the third server. The manual asked for it afterwards anyway | Chosen |

Going from one server to two is let through. The second cannot take writes alone, so there is never more than one cluster that does, and moving to a new machine needs no extra step.
With no key nothing is asked. Every member is then on one machine, so a wipe of it leaves no rest, and a deleted directory is covered by the note. A new `--data` at an old address is an operator's act.

**Left.** A member that does not answer at the time is not asked. A removal is never refused, so founders that were removed, wiped and started again within the key's first day can found a cluster with one that stayed and was wiped too.

## Leave that ends

`--found` was a switch, so one that was left in a unit's command was still there when the machine was wiped, years later.

| Option | Verdict |
|---|---|
| Refuse to restart with it once there is data | A machine that is never restarted keeps it, and the first restart, perhaps after a power cut, fails |
| Drop the flag, since a new key does the same | Those who make keys ahead of time would have no way to found a cluster |
| **It takes a date, and counts on that day only** | Chosen. Left in a unit it does no harm from the next day. A bare `--found` is now an error that says what to do |

We looked again at asking for a command at every first start, which would close the first day too. It breaks every first start, for a case that needs a grown founder to be wiped, provisioned with its first `peers`, and cut off from all members, within a day of `init`.
And whatever provisions the machine would run that command again, as it would put back a founding token. So it would move the case, and not end it.

## An image from before the growth

A machine that is rolled back whole has the settings, files and key of a lone server that was merely off. No leave is involved, since it founds nothing.
The only input that can differ is a caller's memory. So each answer says how large the cluster is, and callers say what they last heard.
A server that is shown the *same* cluster at a later change of members, and at twice its size, serves only its status and a backup. One that only lags is cleared as it catches up.

| Option | Verdict |
|---|---|
| Refuse only that caller, from its process's memory | 0.5.0. Nobody need be believed. But a command remembers nothing, so people's writes were lost |
| Also refuse a caller that knew *another*, larger cluster there | Built, since it covers a wipe with no key. Two tests then failed, rightly: a prober must obey a cluster that was founded anew on purpose. Taken out |
| **The key vouches for what a caller was told, so one caller stops the server for everyone** | Chosen. A prober cannot forge it, and a replay is only ever true. With no key every caller is an admin already |
| **The command line keeps it in a file** | Chosen, after we had turned it down as hidden state. Whoever ran `servers add` has it. Probers alone would not do, as one that is served by the real leader never calls the image |
| Forbid growth from one server, and grow by a restore | The image is then a survivor out of reach, which is [the same problem](succession.md#what-is-left-and-why-it-must-be) |
| A lone server waits for an operator after each start | It cures a disk's image, but not one with memory, and every lone server would stay down after a power cut |

**Cost.** The command line writes one small file for each server of a cluster of two or more, when the members change. To go on from such an image on purpose, one takes a backup of it and restores that, where restarting the callers used to do.

**Left.** A caller that has never known the grown cluster, such as `curl` or a command on a new machine, is acknowledged until one that has comes by. Its request, and all else that the server has, are the same as after a plain restart, in which it must be served. So `founder-rolled-back` stays for those.
