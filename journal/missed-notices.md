# What a receiver is owed after days away

## The problem

The state of alerts is one setting of the catalog, written whole at each change ([alert-state.md](alert-state.md)). To bound it, the oldest notices were given up
once more than 256 had waited three days. The receiver never learnt of those events, and only a count was kept.
Reading the code showed a second loss, which was not even counted: a window's `PathsNotBack`, owed to an Alertmanager, went with the window after a week.

## Options

None but the last was built, and none was timed.

| Option | Against |
|---|---|
| No bound | Each notice holds a description. A forgotten receiver would make every write of every other alert larger, without end |
| Move overdue notices to settings of their own | Writes stay small, but every server still holds them all in memory, and a notice is no longer stored in the same write as its decision. The receiver then gets thousands of stale pages |
| **Fold them into one notice that names every alert** | The texts are lost, but can be read from the events while those are kept. It grew by a few bytes an alert, and so now names only the first 10,000, with the span of time of all (`TestTheNoticeOfWhatWasMissedLevelsOff`) |

Two kinds are never folded for lack of room: the notices of an alert that still fires, and the closing of one whose opening was delivered.
A ticket would otherwise never open, or never close. Both are bounded by the alerts that fire at one time.

The folded notice gets a new id whenever it grows, so an id still stands for one body. A receiver that takes it just then hears of some alerts twice.

## What is still given up

What is owed to a receiver that has left the configuration, and a folded notice that a webhook refuses for three days while it takes others.
There is nobody to send the first to. The second would keep the alert on the receiver's backlog firing for good. Both are counted.
