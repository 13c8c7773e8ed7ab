package wire

import (
	"errors"
	"fmt"
	"math"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// Stop converts the reason for which a route ends.
func Stop(s route.Stop) api.Stop { return api.Stop(s) + api.Stop_STOP_GAP }

// Route converts a trace without its details.
func Route(t route.Trace) *api.Route {
	return &api.Route{
		Hops: Addrs(t.Route.Hops), Stop: Stop(t.Route.Stop), IcmpCode: uint32(t.Route.Code),
		MeasuredAt: Stamp(t.At), Mixed: t.Mixed,
	}
}

// Details describes each hop of a trace. asOf may be nil.
func Details(t route.Trace, asOf func(route.Addr) route.ASN) []*api.Hop {
	out, hops := make([]*api.Hop, len(t.Route.Hops)), make([]api.Hop, len(t.Route.Hops))
	for i, addr := range t.Route.Hops {
		var d route.Detail
		if i < len(t.Details) {
			d = t.Details[i]
		}
		out[i] = &hops[i]
		out[i].RttMs, out[i].MplsLabels, out[i].Others = float64(d.RTT)/float64(time.Millisecond), d.Labels, Addrs(d.Others)
		if d.Carried {
			out[i].Evidence = api.Evidence_EVIDENCE_CARRIED
		} else if addr.Answers() {
			out[i].Evidence = api.Evidence_EVIDENCE_MEASURED
		}
		if asOf != nil {
			out[i].Asn = uint32(asOf(addr))
		}
	}
	return out
}

// Zones converts the result of route.Diff.
func Zones(zones []route.Zone) []*api.Zone {
	end := func(a route.Addr) string {
		if !a.Answers() {
			return ""
		}
		return a.String()
	}
	var out []*api.Zone
	for _, z := range zones {
		out = append(out, &api.Zone{
			Branch: end(z.Branch), Join: end(z.Join), OldHops: Addrs(z.Old), NewHops: Addrs(z.New),
			OldOffset: uint32(z.OldAt), NewOffset: uint32(z.NewAt),
		})
	}
	return out
}

// TracedAt returns when a path was last traced on a route, measured or predicted, or zero if it never was.
func TracedAt(r *api.Route) route.Time {
	return max(Time(r.GetMeasuredAt()), Time(r.GetLastTracedAt()))
}

// ParseTrace reverses Route and Details.
func ParseTrace(r *api.Route) (route.Trace, error) {
	t := route.Trace{At: Time(r.GetMeasuredAt()), Mixed: r.GetMixed()}
	stop := max(r.GetStop(), api.Stop_STOP_GAP)
	switch hops := len(r.GetHops()); {
	case hops > route.MaxHops:
		return t, fmt.Errorf("a route may have %d hops, not %d", route.MaxHops, hops)
	case len(r.GetDetails()) != 0 && len(r.GetDetails()) != hops:
		return t, fmt.Errorf("a route has %d hops but details for %d", hops, len(r.GetDetails()))
	case api.Name(stop) == "":
		return t, fmt.Errorf("%d is not a reason for a route to stop", stop)
	case r.GetIcmpCode() > math.MaxUint8:
		return t, fmt.Errorf("%d is not an ICMP code", r.GetIcmpCode())
	}
	hops, err := ParseAddrs(r.GetHops())
	if err != nil {
		return t, err
	}
	t.Route = route.Route{Hops: route.Trim(hops), Stop: route.Stop(stop - api.Stop_STOP_GAP), Code: uint8(r.GetIcmpCode())}
	t.Details, err = parseDetails(r.GetDetails()[:min(len(r.GetDetails()), len(t.Route.Hops))])
	return t, err
}

// parseDetails returns nil if no hop has anything to say.
func parseDetails(hops []*api.Hop) ([]route.Detail, error) {
	out, empty := make([]route.Detail, len(hops)), true
	for i, h := range hops {
		others, err := ParseAddrs(h.GetOthers())
		if err != nil {
			return nil, err
		}
		if ms := h.GetRttMs(); !(ms >= 0 && ms < 1e9) {
			return nil, fmt.Errorf("%v ms is not a round-trip time", ms)
		}
		d := route.Detail{
			RTT:    time.Duration(math.Round(h.GetRttMs() * float64(time.Millisecond))),
			Labels: h.GetMplsLabels(), Others: others, Carried: h.GetEvidence() == api.Evidence_EVIDENCE_CARRIED,
		}
		out[i], empty = d, empty && d.RTT == 0 && !d.Carried && len(d.Labels)+len(d.Others) == 0
	}
	if empty {
		return nil, nil
	}
	return out, nil
}

// Record converts a record for import.
func Record(r route.Record) *api.Record {
	out := &api.Record{VantagePoint: string(r.VP), Destination: r.Dest.String(), Route: Route(r.Trace), OwnFlow: r.OwnFlow}
	out.Alias = !r.OwnFlow && r.Trace.Route.ReachesElsewhere(r.Dest) // the reader of its file has judged that
	if len(r.Trace.Details) > 0 {
		out.Route.Details = Details(r.Trace, nil)
	}
	return out
}

// ParseRecord reverses Record.
func ParseRecord(r *api.Record) (out route.Record, err error) {
	out.OwnFlow = r.GetOwnFlow()
	if out.VP, err = ParseVP(r.GetVantagePoint()); err != nil {
		return out, err
	}
	if out.Dest, err = ParseAddr(r.GetDestination()); err != nil {
		return out, err
	}
	switch {
	case r.GetRoute().GetPredicted():
		return out, errors.New("a predicted route is not a measurement")
	case Time(r.GetRoute().GetMeasuredAt()) <= 0:
		return out, errors.New("the route has no measured_at")
	}
	out.Trace, err = ParseTrace(r.GetRoute())
	return out, err
}

// Broken reports whether a route is refused, loops or goes dark.
func Broken(r *api.Route) bool {
	return r.GetStop() == api.Stop_STOP_UNREACHABLE || r.GetStop() == api.Stop_STOP_LOOP || r.GetStop() == api.Stop_STOP_DARK
}
