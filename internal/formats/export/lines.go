package export

import (
	"bufio"
	"encoding/json"
	"io"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// VersionKey is the key that marks a JSON line as ours. Its value is the version of the layout.
const VersionKey = "changewatch"

const version = 1

// line is one trace, or one path of an event.
type line struct {
	Version   int      `json:"changewatch"`
	Event     uint64   `json:"event,omitempty"`
	VP        route.VP `json:"vantage_point"`
	Dest      string   `json:"destination"`
	OwnFlow   bool     `json:"own_flow,omitempty"`
	State     string   `json:"state,omitempty"`
	Route     *trace   `json:"route,omitempty"`
	Old       *trace   `json:"old,omitempty"`
	New       *trace   `json:"new,omitempty"`
	Predicted *trace   `json:"predicted,omitempty"`
	Choices   []Choice `json:"predicted_choices,omitempty"`
	Notes
}

type trace struct {
	At    time.Time `json:"measured_at,omitzero"`
	Stop  string    `json:"stop"`
	Code  uint8     `json:"code,omitempty"`
	Mixed bool      `json:"mixed,omitempty"`
	// Alias says that the last hop is the destination, answering from another of its addresses.
	Alias bool  `json:"alias,omitempty"`
	Hops  []hop `json:"hops"`
}

type hop struct {
	Addr    string   `json:"address"`
	RTT     float64  `json:"rtt_ms,omitempty"`
	Labels  []uint32 `json:"mpls_labels,omitempty"`
	Carried bool     `json:"carried,omitempty"`
	Others  []string `json:"others,omitempty"`
	HopNote
}

func lineOfRecord(r Route) line {
	l := line{Version: version, VP: r.VP, Dest: r.Dest.String(), OwnFlow: r.OwnFlow, Route: traceOf(&r.Trace, r.Dest), Notes: r.Notes}
	r.addTo(l.Route)
	return l
}

func lineOfPath(p Path) line {
	l := line{Version: version, Event: p.Event, VP: p.VP, Dest: p.Dest.String(), State: p.State, Old: traceOf(p.Old, p.Dest), New: traceOf(p.New, p.Dest)}
	if p.Predicted != nil {
		l.Predicted, l.Choices = traceOf(&route.Trace{Route: *p.Predicted}, p.Dest), p.Choices
	}
	l.Notes = p.Notes
	p.addTo(l.Old, l.New, l.Predicted)
	return l
}

func traceOf(t *route.Trace, dest route.Addr) *trace {
	if t == nil {
		return nil
	}
	out := &trace{Stop: t.Route.Stop.String(), Code: t.Route.Code, Mixed: t.Mixed, Hops: make([]hop, len(t.Route.Hops))}
	if out.Alias = t.Route.ReachesElsewhere(dest); t.At != 0 {
		out.At = t.At.Std()
	}
	for i, addr := range t.Route.Hops {
		d := detailAt(t, i)
		out.Hops[i] = hop{addr.String(), millis(d.RTT), d.Labels, d.Carried, names(d.Others), HopNote{}}
	}
	return out
}

func detailAt(t *route.Trace, i int) route.Detail {
	if i >= len(t.Details) {
		return route.Detail{}
	}
	return t.Details[i]
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func names(addrs []route.Addr) []string {
	out := make([]string, len(addrs))
	for i, a := range addrs {
		out[i] = a.String()
	}
	return out
}

type lineWriter[L any] struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
}

func newLineWriter[L any](w io.Writer) lineWriter[L] {
	buffer := bufio.NewWriter(w)
	return lineWriter[L]{buffer, json.NewEncoder(buffer)}
}

func (w lineWriter[L]) Write(l L) error { return w.encoder.Encode(l) }
func (w lineWriter[L]) Close() error    { return w.buffer.Flush() }
