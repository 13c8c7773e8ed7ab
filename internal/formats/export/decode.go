package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// ErrLayout is in the error for a line of another layout, which concerns the whole file.
var ErrLayout = fmt.Errorf("this version of Changewatch reads layout %d", version)

// Decode returns the measured traces in one exported JSON line: a route, or the dated old and new routes of an event's path.
// A prediction is no measurement, and is left out.
func Decode(text []byte) ([]route.Record, error) {
	var l line
	err := json.Unmarshal(text, &l)
	if l.Version != version && (err == nil || l.Version != 0) {
		return nil, fmt.Errorf("this export has layout %d, and %w", l.Version, ErrLayout)
	}
	if err != nil {
		return nil, err
	}
	dest, err := route.ParseAddr(l.Dest)
	if err != nil || !dest.Answers() {
		return nil, fmt.Errorf("destination %q is not an IP address", l.Dest)
	}
	if l.State == "" && (l.Route == nil || l.Route.At.IsZero()) {
		return nil, errors.New("the line has no route with a measured_at")
	}
	var records []route.Record
	for _, t := range []*trace{l.Route, l.Old, l.New} {
		if t == nil || t.At.IsZero() {
			continue
		}
		parsed, err := t.parse()
		if err != nil {
			return nil, err
		}
		// Release 0.1.0 marked no alias. Only its prober found them, whose traces are of its own flow, or of an event.
		record := route.Record{VP: l.VP, Dest: dest, Trace: parsed, OwnFlow: l.OwnFlow}
		records = append(records, record.Shown(t.Alias || l.State != ""))
	}
	return records, nil
}

func (t *trace) parse() (out route.Trace, err error) {
	if len(t.Hops) > route.MaxHops {
		return out, fmt.Errorf("a route has %d hops, and the limit is %d", len(t.Hops), route.MaxHops)
	}
	out = route.Trace{At: route.TimeOf(t.At), Mixed: t.Mixed, Route: route.Route{Code: t.Code}}
	if out.At <= 0 {
		return out, fmt.Errorf("measured_at %s is before 1970", t.At.Format(time.RFC3339))
	}
	if out.Route.Stop, err = parseStop(t.Stop); err != nil {
		return out, err
	}
	for i, h := range t.Hops {
		addr, detail, err := h.parse()
		if err != nil {
			return out, fmt.Errorf("hop %d: %w", i+1, err)
		}
		out.Route.Hops, out.Details = append(out.Route.Hops, addr), append(out.Details, detail)
	}
	if len(route.Trim(out.Route.Hops)) < len(t.Hops) {
		return out, errors.New("a route cannot end in a silent hop")
	}
	if !slices.ContainsFunc(t.Hops, hop.hasDetail) {
		out.Details = nil
	}
	return out, nil
}

func (h hop) hasDetail() bool { return h.RTT != 0 || h.Carried || len(h.Labels)+len(h.Others) > 0 }

func (h hop) parse() (addr route.Addr, detail route.Detail, err error) {
	detail = route.Detail{RTT: time.Duration(math.Round(h.RTT * float64(time.Millisecond))), Labels: h.Labels, Carried: h.Carried}
	for _, text := range h.Others {
		other, err := route.ParseAddr(text)
		if err != nil {
			return addr, detail, err
		}
		detail.Others = append(detail.Others, other)
	}
	if h.Addr != route.Silent.String() {
		addr, err = route.ParseAddr(h.Addr)
	}
	return addr, detail, err
}

func parseStop(name string) (route.Stop, error) {
	for s := route.Gap; s <= route.TooLong; s++ {
		if s.String() == name {
			return s, nil
		}
	}
	return 0, fmt.Errorf("%q is not a way for a route to stop", name)
}
