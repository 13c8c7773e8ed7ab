// Package wire converts between Changewatch's own types and the messages of the public API.
package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// JSON is how messages are written as JSON: with the names of the .proto files, and with false, 0 and [] spelt out.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// CompactJSON writes a message with no spaces. Protobuf's own spacing varies from build to build.
func CompactJSON(how protojson.MarshalOptions, m proto.Message) ([]byte, error) {
	spaced, err := how.Marshal(m)
	if err != nil {
		return nil, err
	}
	var compact bytes.Buffer
	err = json.Compact(&compact, spaced)
	return compact.Bytes(), err
}

// maxName is the longest name of a vantage point, in bytes.
const maxName = 128

// Stamp returns nil for the time zero.
func Stamp(t route.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.Std())
}

// Time returns zero for nil.
func Time(t *timestamppb.Timestamp) route.Time {
	if t == nil {
		return 0
	}
	return route.TimeOf(t.AsTime())
}

// Addrs writes addresses as text.
func Addrs(addrs []route.Addr) []string {
	out := make([]string, len(addrs))
	var all strings.Builder // which the texts share, so that there is one allocation for them
	var buf [len("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff")]byte
	all.Grow(len(addrs) * len("255.255.255.255"))
	for i, a := range addrs {
		if from := all.Len(); a.Answers() {
			all.Write(a.IP().AppendTo(buf[:0]))
			out[i] = all.String()[from:]
		} else {
			out[i] = a.String()
		}
	}
	return out
}

// ParseAddr reads the address of a real host.
func ParseAddr(s string) (route.Addr, error) {
	a, err := route.ParseAddr(s)
	if err == nil && a.IP().IsUnspecified() {
		return route.Silent, fmt.Errorf("%s is not the address of a host", s)
	}
	return a, err
}

// ParseAddrs reverses Addrs.
func ParseAddrs(texts []string) ([]route.Addr, error) {
	var out []route.Addr
	for _, s := range texts {
		a, err := route.Silent, error(nil)
		if s != "*" {
			a, err = route.ParseAddr(s)
		}
		if err != nil {
			return nil, err
		}
		out = append(out, a)
	}
	return out, nil
}

// ParsePrefix reads a prefix in CIDR form, or a single address.
func ParsePrefix(s string) (netip.Prefix, error) {
	if a, err := route.ParseAddr(s); err == nil {
		return netip.PrefixFrom(a.IP(), a.IP().BitLen()), nil
	}
	p, err := netip.ParsePrefix(s)
	if err != nil {
		return p, fmt.Errorf("%q is neither an IP address nor a prefix", s)
	}
	if p.Addr().Is4In6() && p.Bits() < 96 {
		return p, fmt.Errorf("%s may be an IPv4 or an IPv6 prefix: write it without ::ffff", s)
	}
	return asn.Canonical(p), nil
}

// ParseVP checks the name of a vantage point.
func ParseVP(s string) (route.VP, error) {
	switch {
	case s == "":
		return "", errors.New("no vantage point is named")
	case len(s) > maxName:
		return "", fmt.Errorf("the name of a vantage point may be %d bytes long, not %d", maxName, len(s))
	case !utf8.ValidString(s) || strings.ContainsFunc(s, unicode.IsControl):
		return "", fmt.Errorf("the name of vantage point %q is not printable text", s)
	}
	return route.VP(s), nil
}
