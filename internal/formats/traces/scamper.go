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
	Start  scamperTime `json:"start"`
	Hops   []struct {
		From       string      `json:"addr"`
		TTL        int         `json:"probe_ttl"`
		Sent       scamperTime `json:"tx"`
		RTT        float64     `json:"rtt"`
		Type       uint8       `json:"icmp_type"`
		Code       uint8       `json:"icmp_code"`
		Extensions []struct {
			MPLS []struct {
				Label uint32 `json:"mpls_label"`
			} `json:"mpls_labels"`
		} `json:"icmpext"`
	} `json:"hops"`
}

type scamperTime struct {
	Sec  int64 `json:"sec"`
	Usec int64 `json:"usec"`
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
	unreachable := uint8(1)
	if rec.Dest.IP().Is4() {
		unreachable = 3
	}
	replies := make([]reply, len(t.Hops))
	for i, h := range t.Hops {
		replies[i] = reply{ttl: h.TTL, millis: h.RTT, refused: h.Type == unreachable, code: h.Code}
		if replies[i].from, err = route.ParseAddr(h.From); err != nil {
			return rec, skip(Malformed)
		}
		for _, extension := range h.Extensions {
			for _, entry := range extension.MPLS {
				replies[i].labels = append(replies[i].labels, entry.Label)
			}
		}
	}
	rec.Trace = assemble(rec.Dest, at, replies)
	// COMPLETED is not believed: converted files say it of traces that never reached their destination.
	if r := &rec.Trace.Route; r.Stop == route.Gap {
		r.Stop = scamperStops[t.Stop]
	}
	return rec, nil
}

var scamperStops = map[string]route.Stop{"LOOP": route.Loop, "HOPLIMIT": route.TooLong}
