package admit

import (
	"cmp"
	"runtime"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"changewatch.dev/changewatch/api"
)

// A narrow lane passes only some fifty reads a second, since each waits for a core before the next may. That is right for a flood,
// but it spares nothing if the server is busy with other work: a refusal costs over half as much as a plain answer, and is sent again.
// So the reads whose cost is known do not enter a lane while they take little. journal/cost-of-reads.md has the prices.

const (
	// So much a second is never held back, for each of up to allowedCores: of reads of one path, and of short lists and counts.
	// The unit is one read of a path. Together they are under a fifth of the cores.
	plainRate, briefRate, allowedCores = 500, 750, 16
	// briefPage is the most paths in a short list.
	briefPage = 255
)

func allowance(perCore int) *rate.Limiter {
	perSecond := perCore * min(runtime.GOMAXPROCS(0), allowedCores)
	return rate.NewLimiter(rate.Limit(perSecond), max(perSecond, lightBurst))
}

// laneOf returns a read's lane, and whether it is part of so little use that it need not enter.
func (d *Door) laneOf(req connect.AnyRequest) (l *lane, light bool) {
	now, shards := time.Now(), len(d.importing.All())
	switch req.Spec().Procedure {
	case api.ChangewatchGetRouteProcedure, api.ChangewatchGetHistoryProcedure, api.ChangewatchDiffRoutesProcedure,
		api.ChangewatchExplainPathProcedure, api.ChangewatchListExclusionsProcedure, api.ChangewatchListWindowsProcedure:
		return d.short, d.plain.AllowN(now, 1)
	// These tell an operator what is wrong with the cluster, and what has newly gone wrong in the network.
	case api.ChangewatchGetStatusProcedure, api.ChangewatchListAlertsProcedure:
		return d.short, d.short.light.AllowN(now, shards)
	case api.ChangewatchGetMembershipProcedure:
		return d.short, d.brief.AllowN(now, shards) || d.short.light.AllowN(now, shards)
	case api.ChangewatchGetEventProcedure:
		if r := req.Any().(*api.GetEventRequest); r.GetTop() == 0 && r.GetFilter() == nil && !r.GetEffect() && !r.GetWatched() {
			return d.short, d.brief.AllowN(now, 1+shards/16)
		}
	case api.ChangewatchListEventsProcedure:
		if r, ok := req.Any().(*api.ListEventsRequest); ok && onlyCounted(r) && d.brief.AllowN(now, 1+shards) {
			return d.long, true
		}
	case api.ChangewatchListPathsProcedure:
		if r, ok := req.Any().(*api.ListPathsRequest); ok && indexed(r) && d.brief.AllowN(now, 1+mostListed(r)/12+shards/16) {
			return d.long, true
		}
	}
	return d.long, d.long.light.AllowN(now, shards)
}

// onlyCounted reports whether a list of events needs no more than their counts.
func onlyCounted(r *api.ListEventsRequest) bool {
	return r.GetFilter() == nil && r.GetSince() == nil && r.GetUntil() == nil && r.GetHop() == "" && !r.GetCoverage() && !r.GetEffects() && r.GetPageSize() <= briefPage
}

// indexed reports whether a page of paths is short, and is read straight from an event's ledgers or from the index of hops.
func indexed(r *api.ListPathsRequest) bool {
	sifted := r.GetFilter() != nil || r.GetOneIn() > 1 || r.GetUnreachable() || r.GetEventId() != 0 && r.GetThrough() != ""
	past := r.GetAt() != nil || r.GetZonesOf() != nil || r.GetExposedBy() != 0 || r.GetDetails()
	return !sifted && !past && mostListed(r) > 0 && mostListed(r) <= briefPage
}

// mostListed is zero if the request leaves that to the server.
func mostListed(r *api.ListPathsRequest) int { return cmp.Or(len(r.GetOnly()), int(r.GetPageSize())) }
