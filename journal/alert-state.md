# One opening and one closing

An alert must open once and close once, though its event flaps and the server that sends it dies.

## Where the state lives

Everything is one value in the catalog: the alerts, the maintenance windows, and an outbox of notices. A decision and its
notice, with the notice's id and full contents, are one compare-and-set. The sender only drains the outbox. So a new leader
has nothing to work out, and a resend is the same notice. A key for each alert would write
less, but a notice and its decision would then need a transaction across keys. That was not built.

The decision is made from levels, not from a feed of transitions: each second the leader lists the events that were going
on since the last stored look, less a minute. An event that came and went with no leader is therefore still told, and a look
that a paused leader finishes late is dropped because its time is behind the stored one. A quiet cluster writes once a minute.

The check with real processes: three servers, 750,000 simulated paths, and a link that moved 113,895 of them for 90 s. Each
server was killed with SIGKILL in turn from the moment the event appeared, then each was stopped for 8 s, and each was killed
again during the hold. The webhook got one opening and one closing. Debian's Alertmanager passed on one firing and one
resolution. A second event, of 2,035 paths, opened just after the undo with no such event in the scenario, and raised an alert
of its own: alerts are only as good as the events under them.

## How long to hold an all-clear

Ten failures of 30 s each, played to the decision code, with lulls of three lengths. Each cell has the notices sent, and how
long after the last repair the closing came.

| Rule | Lulls of 20 s | 3 min | 10 min |
|---|---|---|---|
| close at once | 20, 1 s | 20, 1 s | 20, 1 s |
| hold for 2 min | 2, 2 min | 20, 2 min | 20, 2 min |
| hold for 30 min, the time in which an event keeps its id | 2, 30 min | 2, 30 min | 2, 30 min |
| **hold for 2 min, or twice the longest lull seen** | 2, 2 min | 4, 6 min | 4, 20 min |

The fixed rules are `Alert.hold` without its second term. The long hold sends least, but keeps every ordinary repair firing
for half an hour. The last rule pays for one wrong all-clear, and only on a slow flap.

Updates were at first spaced a minute apart without exception. On a large event that went wrong: two alerts opened, their
events merged, and the one that went on still said 116,189 paths when its event had 2.3 million. A merge, or tenfold
growth, now does not wait.

## Thresholds

A fixed count cannot suit both 60,000 paths and 100 million, so the default rules have a floor and a share. The first
`unreachable` rule applied the share to the paths that moved, and a floor of 100 to the unreachable ones. At full size it
raised critical alerts for two events of 40,000 and 78,000 paths, whose next samples showed about 81 and no unreachable paths:
there one sampled path stands for 20 to 40. The share now applies to the unreachable paths themselves.

That run, with an early planner on an overloaded machine, had seven events in 90 s without any in the scenario, of 8 to
63,000 paths when last counted. The default of 0.05%, which is 50,000 there, silenced five; the other two passed it for a time.

## Paths that have not come back

The obvious answer is the paths of the window's events that are still open. It is wrong for any work longer than 30 minutes,
since the detour then settles and the way back is a second event, open and of the same size. So each path's route before
its first event is compared with its latest, one vantage point at a time to bound the memory.
