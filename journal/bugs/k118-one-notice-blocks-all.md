# One failing notice held back every later one

**Found by.** An independent model testing alerts and access.

**How it showed.** A webhook dropped the connection on `window_ended`, or was slow on it. A later outage's `opened` was tried 0 times in 120 s.

**Cause.** One loop sent the outbox in order, and went on only after an HTTP refusal. It also let a window's `paths_back` overtake its refused `window_ended`.

**Fix.** Each alert and each window is sent and rested on its own, 16 at once, those that have not failed first. Counting a window's aftermath likewise goes on to the
next window after a failure.

**Test.** `TestANoticeThatFailsHoldsBackOnlyItsOwnSubject`.

**Cost.** A webhook may get 16 requests at once, and notices of different alerts in any order.

**Attempts that failed.** Going on after any error was rejected: each hanging notice would still delay a page by 10 s.
