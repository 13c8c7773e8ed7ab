package traces

import (
	"encoding/json"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// atlasResult is a RIPE Atlas result, from firmware 4460 on.
type atlasResult struct {
	Type      string  `json:"type"`
	Probe     *number `json:"prb_id"`
	Dest      string  `json:"dst_addr"`
	Protocol  string  `json:"proto"`
	Timestamp number  `json:"timestamp"`
	Hops      []struct {
		TTL     number       `json:"hop"`
		Replies []atlasReply `json:"result"`
	} `json:"result"`
}

type atlasReply struct {
	From string `json:"from"`
	RTT  number `json:"rtt"`
	// Err is a letter or a number.
	Err       json.RawMessage `json:"err"`
	Late      *number         `json:"late"`
	Duplicate bool            `json:"dup"`
	Extension struct {
		Objects []struct {
			MPLS []struct {
				Label number `json:"label"`
			} `json:"mpls"`
		} `json:"obj"`
	} `json:"icmpext"`
}

// atlasLastResort is the TTL that Atlas jumps to after five silent hops. Who answers it is at an unknown distance.
const atlasLastResort = 255

// record converts a. It is wellTyped if each field had the type that a traceroute gives it.
func (a *atlasResult) record(wellTyped bool) (route.Record, error) {
	// A bad number stops the decoding, perhaps before the type.
	if !a.isTrace() && (wellTyped || a.Type != "") {
		return route.Record{}, skip(NotATrace)
	}
	if !wellTyped {
		return route.Record{}, skip(Malformed)
	}
	dest, err := destination(a.Dest)
	if err != nil {
		return route.Record{}, err
	}
	at, err := unixTime(a.Timestamp, 0)
	if err != nil {
		return route.Record{}, err
	}
	m := measurement{dest: dest, at: at, replies: make([]reply, 0, 3*len(a.Hops)), portless: portless(a.Protocol)}
	for _, hop := range a.Hops {
		m.list(int(hop.TTL))
		for _, r := range hop.Replies {
			// A late reply is listed under the TTL at which it came, not the one that it answers.
			if r.From == "" || r.Late != nil || r.Duplicate || hop.TTL == atlasLastResort {
				continue
			}
			from, err := route.ParseAddr(r.From)
			if err != nil {
				return route.Record{}, skip(Malformed)
			}
			says, code := atlasError(r.Err, dest)
			m.replies = append(m.replies, reply{int(hop.TTL), from, float64(r.RTT), r.labels(), says, code})
		}
	}
	vp := route.VP(strconv.FormatFloat(float64(*a.Probe), 'f', -1, 64))
	return route.Record{VP: vp, Dest: dest, Trace: m.assemble()}, nil
}

func (a *atlasResult) isTrace() bool {
	if a.Type == "" {
		return len(a.Hops) > 0 && a.Hops[0].TTL > 0
	}
	return strings.EqualFold(a.Type, "traceroute")
}

func (r *atlasReply) labels() (stack []uint32) {
	for _, object := range r.Extension.Objects {
		for _, entry := range object.MPLS {
			stack = append(stack, uint32(entry.Label))
		}
	}
	return stack
}

// Atlas writes the common unreachable codes as letters, which stand for other numbers in ICMPv6.
var (
	atlasCodes4 = map[string]uint8{"N": 0, "H": 1, "P": 2, "p": 3, "A": 13}
	atlasCodes6 = map[string]uint8{"N": 0, "A": 1, "h": 2, "H": 3, "p": 4}
)

func atlasError(raw json.RawMessage, dest route.Addr) (saying, uint8) {
	if raw == nil {
		return untold, 0
	}
	text, codes := strings.Trim(string(raw), `"`), atlasCodes6
	if n := number(0); text != "null" && n.UnmarshalJSON(raw) == nil {
		return refused, uint8(n)
	}
	if dest.IP().Is4() {
		codes = atlasCodes4
	}
	if code, ok := codes[text]; ok {
		return refused, code
	}
	return untold, 0
}

// decodeMessage reads a line of the Atlas stream: a pair of a type and a payload.
func decodeMessage(text []byte) ([]route.Record, error) {
	var pair []json.RawMessage
	if err := json.Unmarshal(text, &pair); err != nil {
		return nil, err
	}
	var kind string
	if len(pair) != 2 || json.Unmarshal(pair[0], &kind) != nil {
		return nil, skip(Unrecognised)
	}
	return decodePayload(kind, pair[1])
}

func decodePayload(kind string, payload []byte) ([]route.Record, error) {
	switch {
	case !strings.HasPrefix(kind, "atlas_"):
		return nil, skip(Unrecognised)
	case kind != "atlas_result":
		return nil, nil // news of the subscription
	}
	var a atlasResult
	err := json.Unmarshal(payload, &a)
	if a.Probe == nil {
		return nil, skip(Malformed)
	}
	return one(a.record(err == nil))
}
