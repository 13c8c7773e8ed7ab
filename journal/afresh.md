# A shard that starts afresh

## The problem

After an accepted loss or a salvage, a shard is empty or old. Only the shard knew which of its vantage points had the common list, so that knowledge went with it.
Testers saw a vantage point keep 0 of 20 common destinations, and 0 of 40, with no problem in `status`.

## Who gets the common list

Only the last option was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Every vantage point that is placed in the shard | Those with lists of their own, and those that were only imported, would get 250,000 destinations that nobody asked for |
| Each whose prober calls with a lease that the shard never gave | A prober that restarted has none |
| The catalog notes how each was first named | It knows nothing of those from earlier releases, nor that a list of its own has since become the common one |
| **The leader leaves a roll in the catalog** | Chosen. It is a setting, so earlier releases store it unchanged |

The roll says of each vantage point whether it tracks at least half of a sample of 64 common destinations. After a loss it can be given all of the list or none, and that picks the nearer.
It is written only when it changes, within 0.25 s. A vantage point on the roll that the shard lacks also shows a loss that nobody accepted, as after a salvage.

## What an old copy must drop

It cannot drop all that is not common, since that takes its own and imported paths. Keeping every removed address in the catalog has no bound.
So the shard keeps a bitmap of its common destinations, and the leader logs the difference from today's list. That costs one entry with the whole list for each shard, once.

## Limits

Forgotten `--vp` edits are lost with the shard. A vantage point with its own list does not get the common additions that were forgotten.
A copy from before cluster version 2 has no bitmap, so it gains what was added, and drops nothing.
