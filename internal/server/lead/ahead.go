package lead

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// DropAhead takes out of a call the results that are dated ahead of both clocks, and counts them. They were spooled under
// another cluster's clock, as before a restore. They have no place in this history, and would hold up all that is behind them.
func DropAhead(now route.Time, call *probe.SyncRequest) (dropped int) {
	limit := max(now, call.Now).Add(maxAhead)
	for i, b := range call.Batches {
		call.Batches[i].Results = slices.DeleteFunc(b.Results, func(r probe.Result) bool { return r.At > limit })
		dropped += len(b.Results) - len(call.Batches[i].Results)
	}
	return dropped
}
