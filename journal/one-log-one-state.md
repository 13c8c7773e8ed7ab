# Holding a replica's state to its log

## The problem

A tester showed two ways in which a restarted replica came to differ, and one entry that no replica could apply. A test of reloads had passed all along.
It compared a hand-written dump, on four paths, with routes drawn so freely that no event ever had a life like a real one's.

## The rule

Whatever is not stored is a superset, and is read through one function that checks each item against what is stored: `roundsOf` for the holdings, and `leaving` for the index of changes.

| Option | Result |
|---|---|
| Store the indexes | Not built. A rule would still go by an accident of history, such as whether an account once passed 256 paths |
| Rebuild them exactly | Not possible: the holdings remember every path that an account ever had |
| Scan the rounds in memory | The tester tried it in simulation, and the difference went. But a vantage point may be in a thousand rounds |
| **Check each item** | Chosen. It costs one more look-up for each round that may hold a path, and a pass over all courses every 35 minutes, 512 to an entry |

## The test

`TestAReplicaDependsOnlyOnItsLog` plays a story of 120 entries to a replica that never stops, and to one that goes back to its own checkpoint or to a third's rows.
After each reload it compares **every field** by reflection, and then the answers. A new field is compared until someone lists it as a cache. `-stories 2000` plays more.

It took four tries to make the stories find the known bugs in release 0.5.0. The figures leave out the other differences, which end most stories first.

| Stories | Panics | Replicas differ by the holdings |
|---|---|---|
| One path to an entry, any kind of entry at any time | 0 of 800 | Drowned by topology rounds that were treated as others |
| Stars on any way, and half of the imports at a proof's time | 0 of 700 | 2 |
| Up to 12 paths to an entry, some only ever imported | 0 of 600 | 5 |
| Half of the stories go in turn through trace, report, import and end | 9 of 600 | 5 |

The wrong guess was that equal times were the rare part. The panic also needs a path with no earlier leg, and five steps in order before anything else gives it one.
