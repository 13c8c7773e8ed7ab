package traces

import (
	"encoding/json"

	"changewatch.dev/changewatch/internal/route"
)

// scamperTrace is a "trace" object from scamper -O json or sc_warts2json.
type scamperTrace struct {
	Source string      `json:"src"`
	Dest   string      `json:"dst"`
	Stop   string      `json:"stop_reason"`
	Method string      `json:"method"`
	First  number      `json:"firsthop"`
	Start  scamperTime `json:"start"`
	Hops   []struct {
		From       string      `json:"addr"`
		TTL        number      `json:"probe_ttl"`
		Sent       scamperTime `json:"tx"`
		RTT        number      `json:"rtt"`
		Type       *number     `json:"icmp_type"`
		Code       number      `json:"icmp_code"`
		Extensions []struct {
			MPLS []struct {
				Label number `json:"mpls_label"`
			} `json:"mpls_labels"`
		} `json:"icmpext"`
	} `json:"hops"`
}

type scamperTime struct {
	Sec  number `json:"sec"`
	Usec number `json:"usec"`
}

func decodeScamper(kind string, text []byte) (route.Record, error) {
	switch kind {
	case "trace":
	case "tracelb":
		// Its branches belong to different flows: joined up, they would be a route that no packet takes.
		return route.Record{}, skip(Multipath)
	default:
		return route.Record{}, skip(NotATrace)
	}
	var t scamperTrace
	if json.Unmarshal(text, &t) != nil {
		return route.Record{}, skip(Malformed)
	}
	return t.record()
}

func (t *scamperTrace) record() (rec route.Record, err error) {
	if rec.Dest, err = destination(t.Dest); err != nil {
		return rec, err
	}
	if source, err := route.ParseAddr(t.Source); err == nil {
		rec.VP = route.VP(source.String())
	}
	start := t.Start
	if start.Sec == 0 && len(t.Hops) > 0 {
		start = t.Hops[0].Sent // Files converted from other formats date only their probes.
	}
	at, err := unixTime(start.Sec, start.Usec)
	if err != nil {
		return rec, err
	}
	sayings := icmp6Sayings
	if rec.Dest.IP().Is4() {
		sayings = icmp4Sayings
	}
	replies := make([]reply, len(t.Hops))
	for i, h := range t.Hops {
		replies[i] = reply{ttl: int(h.TTL), millis: float64(h.RTT), code: uint8(h.Code)}
		if h.Type != nil {
			replies[i].says = sayings[*h.Type]
		}
		if replies[i].from, err = route.ParseAddr(h.From); err != nil {
			return rec, skip(Malformed)
		}
		for _, extension := range h.Extensions {
			for _, entry := range extension.MPLS {
				replies[i].labels = append(replies[i].labels, uint32(entry.Label))
			}
		}
	}
	rec.Trace = measurement{dest: rec.Dest, at: at, replies: replies, first: int(t.First), portless: portless(t.Method), parallel: true}.assemble()
	// COMPLETED is not believed: converted files say it of traces that never reached their destination.
	if r := &rec.Trace.Route; r.Stop == route.Gap {
		r.Stop = scamperStops[t.Stop]
	}
	return rec, nil
}

// What each ICMP type says. A TCP reply has none.
var (
	icmp4Sayings = map[number]saying{0: arrived, 3: refused, 11: expired}
	icmp6Sayings = map[number]saying{129: arrived, 1: refused, 3: expired}
)

var scamperStops = map[string]route.Stop{"LOOP": route.Loop, "HOPLIMIT": route.TooLong}
