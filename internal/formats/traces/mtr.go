package traces

import (
	"cmp"
	"encoding/json"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// mtrMaxTTL is where mtr gives up unless told otherwise.
const mtrMaxTTL = 30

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
	// A report that falls short ends in a row of "???". So a last row that answered is the destination,
	// and either can supply the address where the other has only a name.
	if n := len(hubs) - 1; n >= 0 && hubs[n].Host != "???" && replies[n].ttl < mtrMaxTTL {
		dest = cmp.Or(dest, replies[n].from)
		replies[n].from = cmp.Or(replies[n].from, dest)
	}
	if !dest.Answers() {
		return route.Record{}, skip(NoDestination)
	}
	if saved == 0 {
		return route.Record{}, skip(NoTime)
	}
	return route.Record{VP: route.VP(ends.Source), Dest: dest, Trace: assemble(dest, saved, replies)}, nil
}
