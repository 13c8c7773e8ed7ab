# A slow trace put an older route back over a newer one

**Found by** an independent model that recorded clients' requests.

**How it showed.** Two `Trace` calls overlapped a change, and the first lost two packets at a far hop. On 13 of 20 paths the history was A, B, A, B.

**Cause.** A trace was taken as wholly measured at the instant of its last packet. The first had heard the old hop early, and ended last.
By the same mistake, a trace that took over 3 s lifted doubts that arose after it had asked their hop.

**Fix.** A prober traces a path once at a time: a second order waits for the first to end (`prober/underway.go`). A result also says when its
first packet left. The shard sets aside a differing trace that began before the stored one ended, and doubts the route. A trace
that took over 3 s lifts only the doubts from before it began.

The rule in the shard would not do alone. If the slow trace is saved first, the quick one is filed as late, and the history is the same A, B, A, B.

**Tests.** `TestTracesOfOnePathNeverOverlap`, `TestATraceThatOverlapsANewerOneNeverReplacesIt` and `TestASlowTraceLiftsNoDoubtThatAroseWhileItRan`.

**Cost.** A second trace of a path waits for the first. Results have one more field, and the protocol's version is unchanged.
A prober of 0.1.0 does not send it, and its traces are dated as before.
