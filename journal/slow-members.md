# Changing members beside a slow server

## The problem

An independent model put one server 300 ms away, and changes of members stopped for good. Shards stayed at two voters while `status` said three, a dead server stayed a voter, and a new one never became ready.

One test, `keepingUp`, answered three questions: may this learner vote, does this voter count towards the next quorum, and may this server lead. When slow servers [stopped being willing to lead](gray-failures.md#one-slow-server), they failed all three.
The simulation missed it because it never told a server that it was slow, and every fault ended with the storm.

It now has a workload, `members`, in which servers come and go, and a minority stay distant (0.1 to 0.8 s there and back) or slow to sync (0.15 to 2 s) until the changes have ended.
Before the fix 17 of its first 30 seeds failed. `TestChangesOfMembersEndBesideASlowServer` has five kinds of change for each of three handicaps, up to 2 s there and back.

## Who may vote

| Option | Verdict |
|---|---|
| Report slowness apart, and keep the rest of the test | Not built. The rest wants a server within 1 to 2 s of the log's end, by a report that is up to 0.5 s old, so it only moves the cliff |
| A longer allowance for servers that say that they are slow | Not built. Slowness is judged against a quicker majority, so the second of two servers never says so |
| **Laps** | Chosen. The leader notes its commit index, and times how long the server takes to store and apply that much. Within 10 s it may vote |

A first lap is the whole copy, so a server that takes minutes over it must do another. No packet changed.

## What that uncovered

Laps alone mend the three cases reported. The rest showed only with worse handicaps, or on reading.

| Case | Cause | Change |
|---|---|---|
| The leader is to go, and all that stay are slow, as with `--replicas 1` | A leader never removed itself, and nobody was willing to take over | After 10 s without an heir it removes itself |
| A vote that is needed takes 2 s to sync | Elections got 4 s at most, and each attempt queued another sync: term 29 after 90 s, and no leader | From the fourth failure on, each gets a second more, up to 10 |
| A voter that is needed is 2 s away | Raft checks a new leader's quorum after 1.5 s, before any answer can have come: term 41, and no leader | Its election counts for the first check |
| Two of four voters are slow (seed 838) | The winner of each long election handed over before its first commit, and the heir lost the next | A leader that is able hands over only if a quorum is quick |
| A distant server has won an election | To it, every heir seems to lag | A slow leader goes by laps too |

## Wrong guesses, in the new workload itself

- It took the simulation's smallest limits, which keep no log behind a checkpoint. A server that is 50 ms away then gets one snapshot after another. It now keeps at least 1 s, against the product's 90.
- The closing audit gives each copy 10 s to answer a read. With 2 s for each sync, 18 seeds in 400 missed that, and those that were timed took up to 15.6 s. Slow disks now recover for the audit, after the changes of members have been judged.
- We expected a slow server never to lead. Of two voters, each commit and read needs both, so the other is no fitter.

## Status

`status` printed the setting. It now counts each shard's voters, and names groups that are short as a problem. A dead leaver still goes before its successor votes: it is no copy, and while it is a voter [no other can restart](bugs/k081-absent-joiner-blocks-removal.md).

## Limits

A server that trails the log by over 10 s all the time never votes, and `status` says that groups wait for it. A server is ready only if it can read every shard within 1 s, so a very slow one votes without being ready.
