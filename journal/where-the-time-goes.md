# Where the time goes

## The questions for separate machines

At full size the servers take 15 cores and the load 18, so one machine of 32 cannot tell a server's waiting from its neighbours' work.

1. In `bad-day.yaml` at full size, on three servers with 8 cores each, where does the time go? That takes seven machines.
2. What breaks first with more reads, more events, a leader lost, or more paths on a server?
3. What breaks first with four times the paths on four times the servers?
