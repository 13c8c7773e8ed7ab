package lead

import (
	"errors"
	"fmt"
	"math"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// maxAhead is how far past both the leader's clock and the prober's a result may be dated.
// A later one is damaged, and would keep its path from ever being updated.
const maxAhead = lease.MaxAhead

// Check says why a call cannot be served. The prober keeps its results, and sending them again will not help.
func Check(now route.Time, call *probe.SyncRequest) error {
	if call.Version != probe.Version {
		return fmt.Errorf("the prober speaks protocol %d and this server speaks %d: run the same release on both",
			call.Version, probe.Version)
	}
	if !call.Brief {
		return errors.New("the prober is of a release before 0.4.0, which this server does not serve: upgrade it, and it will send the results that it has kept")
	}
	if call.VP == "" {
		return errors.New("the prober names no vantage point")
	}
	if call.Limit < 0 || call.Backlog.Watch < 0 || call.Backlog.Other < 0 {
		return fmt.Errorf("vantage point %q reports a negative budget or backlog", call.VP)
	}
	if call.Epoch > math.MaxInt64 { // no later one could be granted
		return fmt.Errorf("vantage point %q reports an impossible epoch", call.VP)
	}
	last := map[probe.Epoch]uint64{}
	for _, b := range call.Batches {
		err := checkBatch(max(now, call.Now), b, last[b.Epoch])
		if err != nil {
			return fmt.Errorf("vantage point %q, batch %d of epoch %d: %w", call.VP, b.Seq, b.Epoch, err)
		}
		last[b.Epoch] = b.Seq
	}
	return nil
}

func checkBatch(now route.Time, b probe.Batch, after uint64) error {
	if b.Epoch == 0 || b.Seq <= after {
		return errors.New("it is out of order")
	}
	for _, r := range b.Results {
		switch t := r.Trace; {
		case r.At <= 0 || r.At > now.Add(maxAhead):
			return fmt.Errorf("the result for %s is dated %s, and it is now %s", r.Dest, r.At.Std(), now.Std())
		case t == nil:
		case len(t.Route.Hops) > route.MaxHops || t.Route.Stop > route.TooLong || t.At != r.At,
			len(t.Details) != 0 && len(t.Details) != len(t.Route.Hops):
			return fmt.Errorf("the trace to %s is malformed", r.Dest)
		}
	}
	return nil
}
