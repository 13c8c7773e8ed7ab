package traces

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/formats/export"
	"changewatch.dev/changewatch/internal/route"
)

// skip is the error of a record that is passed over and counted. Any other error ends the file.
type skip Reason

func (s skip) Error() string { return string(s) }

// decodeJSON returns the traces in one JSON record.
func decodeJSON(text []byte, saved route.Time) ([]route.Record, error) {
	if text[0] == '[' {
		return decodeMessage(text)
	}
	// Atlas files are by far the largest, so they are tried first and decoded only once.
	var atlas atlasResult
	err := json.Unmarshal(text, &atlas)
	if _, broken := errors.AsType[*json.SyntaxError](err); broken {
		return nil, err
	}
	if atlas.Probe != nil {
		return one(atlas.record(err == nil))
	}

	var keys map[string]json.RawMessage
	if err := json.Unmarshal(text, &keys); err != nil {
		return nil, err
	}
	has := func(key string) bool { return keys[key] != nil }
	switch {
	case has(export.VersionKey):
		records, err := export.Decode(text)
		if err != nil && !errors.Is(err, export.ErrLayout) {
			err = skip(Malformed)
		}
		return records, err
	case has("prb_id") && err != nil:
		return nil, skip(Malformed)
	case has("msm_id"):
		return nil, skip(NoSource)
	case has("type") && has("payload"):
		return decodePayload(atlas.Type, keys["payload"])
	case has("Metadata") && has("Tracelb"):
		return nil, skip(Multipath)
	case has("Metadata") && has("Trace"):
		return one(decodeScamper("trace", keys["Trace"]))
	case has("TracerouteCallerVersion"), has("list_name") && !has("dst"):
		return nil, nil // M-Lab's heading and scamper's cycle marks are not measurements.
	case has("type") && has("dst"):
		return one(decodeScamper(atlas.Type, text))
	case has("type") && has("version"):
		return nil, skip(NotATrace)
	case has("report"), has("hops") && has("dst"):
		return one(decodeMTR(text, saved))
	}
	return nil, skip(Unrecognised)
}

func one(rec route.Record, err error) ([]route.Record, error) {
	if err != nil {
		return nil, err
	}
	return []route.Record{rec}, nil
}

// number also takes 7.0 and "7", which is how integers come back from data frames and databases.
type number float64

func (n *number) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return nil
	}
	value, err := strconv.ParseFloat(string(bytes.Trim(text, `"`)), 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return skip(Malformed)
	}
	*n = number(value)
	return nil
}

// lastSecond ends the year 9999. Anything above it is in milliseconds, as pandas writes times.
const lastSecond = 253402300799

func unixTime(sec, usec number) (route.Time, error) {
	if sec > lastSecond {
		sec /= 1000
	}
	if sec < 1 || sec > lastSecond || usec < 0 || usec >= 1e6 {
		return 0, skip(NoTime)
	}
	return route.Time(math.Round(float64(sec)*1000)) + route.Time(usec/1000), nil
}

// portless reports whether a protocol or method is known not to be UDP.
func portless(method string) bool {
	return method != "" && !strings.HasPrefix(strings.ToLower(method), "udp")
}

func destination(text string) (route.Addr, error) {
	dest, err := route.ParseAddr(text)
	if err != nil || !dest.Answers() {
		return dest, skip(NoDestination)
	}
	return dest, nil
}
