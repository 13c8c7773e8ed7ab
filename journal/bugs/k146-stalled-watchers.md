# Watchers that had stopped reading kept their streams

**Found by.** An independent model stressing the programs.

**How it showed.** 128 suspended clients of `WatchEvents` over HTTP/1.1 shut out every other stream. Requests with half a body also stayed open, outside the
public API.

**Cause.** A client was dropped only once a write blocked, and its kernel takes in hours of small messages. Only bodies that the public API read had a deadline.

**Fix.** HTTP/1.1 cannot tell such a client from one that reads. So at the limit, the oldest live stream over HTTP/1.1 that has run for 30 s gives way to a new
stream. It ends with `unavailable`, and a client that is awake resumes from its cursor. Every body but Raft's has a deadline, read or not.

**Test.** `TestTheOldestWatcherOverHTTP1GivesWayToANewStream`, `TestAStalledRequestIsDroppedWhateverItAsksFor`.

**Cost.** At the limit, a healthy watcher may have to call again.

**Attempts that failed.** None.
