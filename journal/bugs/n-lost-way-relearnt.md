# Routes through a balancer's lost way stayed current, if it was one of three or lost at one vantage point

**Found by.** An independent model testing the core.

**How it showed.** A minute after one of three ways was taken out, routes through it were current and there was no event. The same followed the loss of a second way, and a loss that only one vantage point met.

**Cause.** Only an event took such routes out of service, and none formed while the hop was learnt again as varying. That happened when the other ways wavered,
since a change's old hop was taken for one of them unheard, and whenever another vantage point still had the way. A shard also tested a hop at only one of its vantage points.

**Fix.** Each vantage point tests a way for itself. When two of its paths have lost it, the shard doubts all its routes over that link, event or no event.
The hop then does not vary there until that vantage point's own probes find it among the ways again. A hop that has gone is not learnt from a change alone.

**Test.** `TestOneWayOfThreeIsLostAndThenASecond`, `TestAWayIsLostAtOneVantagePointOnly`, `TestAWayThatOneVantagePointHasLostIsDoubtedAndVariesNoMoreThere`.

**Cost.** A loss costs each vantage point about 100 probes, and a trace of each path on the way. One that a single vantage point meets can take two minutes to find.
A shard's log and checkpoint gain a field, within format 2.

**Attempts that failed.** Testing every minute took 4% of the probes at a balancer of eight ways.
