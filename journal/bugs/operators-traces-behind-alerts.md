# After an undo, operators' traces timed out

**Found by.** An independent model, testing the running cluster.

**How it showed.** At a budget of 30, once an outage was undone, every `trace` gave up after 20 s.

**Cause.** The event's paths are then traced 16 at a time, as requests. Those take about 27 s of that budget's share, and an operator's request joined the back of their line.

**Fix.** An operator's request goes before those of alerts, windows and events. They cannot be told apart before cluster version 2.

**Test.** `TestAnOperatorsTraceGoesBeforeThoseThatAlertsWant`.

**Cost.** While operators keep a vantage point's share for requests full, the others get none of it. That can delay an alert's closing. It was not measured.
