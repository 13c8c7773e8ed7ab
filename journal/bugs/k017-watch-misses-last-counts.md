# A watch missed an event's last counts

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** The stream ended on other counts than the listing gave.

**Cause.** A shard's counts can move after the catalog has closed the event.

**Fix.** An event's counts go through the catalog's log and are final only once every shard has caught up. A watcher is sent them.

**Test.** `TestAWatcherGetsTheFinalCountOfAClosedEvent`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
