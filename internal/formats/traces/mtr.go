package traces

import (
	"cmp"
	"encoding/json"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// mtrReport is the output of mtr --json. Some wrappers flatten it, and call the hubs hops.
type mtrReport struct {
	Report struct {
		MTR  mtrEnds  `json:"mtr"`
		Hubs []mtrHub `json:"hubs"`
	} `json:"report"`
	mtrEnds
	Hops []mtrHub `json:"hops"`
}

type mtrEnds struct {
	Source string `json:"src"`
	Dest   string `json:"dst"`
}

type mtrHub struct {
	// Older versions write the count as a string.
	Count number `json:"count"`
	Hop   number `json:"hop"`
	Host  string `json:"host"`
	Addr  string `json:"ipaddr"`
	Best  number `json:"best"`
}

// addr returns Silent for a hop that gave no answer, or of which the report has only a name.
func (h mtrHub) addr() route.Addr {
	text := cmp.Or(h.Addr, h.Host)
	if _, inner, ok := strings.Cut(text, "("); ok { // mtr -b writes "name (address)".
		text = strings.TrimSuffix(inner, ")")
	}
	addr, _ := route.ParseAddr(text)
	return addr
}

func (h mtrHub) named(name string) bool {
	own, _, _ := strings.Cut(h.Host, " ")
	return strings.EqualFold(strings.TrimSuffix(own, "."), strings.TrimSuffix(name, "."))
}

func decodeMTR(text []byte, saved route.Time) (route.Record, error) {
	var m mtrReport
	if json.Unmarshal(text, &m) != nil {
		return route.Record{}, skip(Malformed)
	}
	ends, hubs := cmp.Or(m.Report.MTR, m.mtrEnds), append(m.Report.Hubs, m.Hops...)
	replies := make([]reply, len(hubs))
	for i, h := range hubs {
		replies[i] = reply{ttl: int(cmp.Or(h.Count, h.Hop)), from: h.addr(), millis: float64(h.Best)}
		if replies[i].ttl < 1 {
			return route.Record{}, skip(Malformed)
		}
	}
	dest, _ := route.ParseAddr(ends.Dest)
	// mtr also stops at a router that refuses, at its highest TTL and where there is no route. So the last row is
	// the target only if it says so.
	if n := len(hubs) - 1; n >= 0 && !dest.Answers() && hubs[n].named(ends.Dest) {
		dest = replies[n].from
	}
	if !dest.Answers() {
		return route.Record{}, skip(NoDestination)
	}
	if saved == 0 {
		return route.Record{}, skip(NoTime)
	}
	run := measurement{dest: dest, at: saved, replies: replies, parallel: true}
	if len(replies) > 0 {
		run.first = replies[0].ttl
	}
	return route.Record{VP: route.VP(ends.Source), Dest: dest, Trace: run.assemble()}, nil
}
