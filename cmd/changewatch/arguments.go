package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// onePath holds the arguments that name a path.
type onePath struct {
	VP   string `arg:"" name:"vp" help:"The vantage point."`
	Dest string `arg:"" help:"The destination's address, or the prefix that it was added as."`
}

// pathFilter holds the flags that pick paths by their ends.
type pathFilter struct {
	VP      string            `name:"vp" help:"Only paths from this vantage point."`
	VPLabel map[string]string `name:"vp-label" help:"Only paths from vantage points with this label." placeholder:"KEY=VALUE" mapsep:"none"`
	Prefix  string            `help:"Only paths to this address or prefix."`
	AS      asNumber          `name:"as" help:"Only paths to this origin AS."`
	Label   map[string]string `help:"Only paths to destinations with this label." placeholder:"KEY=VALUE" mapsep:"none"`
}

func (f pathFilter) message() *api.PathFilter {
	return &api.PathFilter{VantagePoint: f.VP, Prefix: f.Prefix, Asn: uint32(f.AS), Labels: f.Label, VantagePointLabels: f.VPLabel}
}

func (f pathFilter) picksDestinations() bool { return f.Prefix != "" || f.AS != 0 || len(f.Label) > 0 }

// vpSelector holds the flag that names vantage points by their labels.
type vpSelector struct {
	VPLabel map[string]string `name:"vp-label" help:"The vantage points that have this label now." placeholder:"KEY=VALUE" mapsep:"none"`
}

// and returns some names with those of the selected vantage points. To select none is an error, since no names may stand for all.
func (s vpSelector) and(ctx context.Context, r *remote, names []string) ([]string, error) {
	if len(s.VPLabel) == 0 {
		return names, nil
	}
	list, err := r.api.ListVantagePoints(ctx, &api.ListVantagePointsRequest{Labels: s.VPLabel})
	if len(list.GetVantagePoints()) == 0 {
		return nil, cmp.Or(err, errors.New("no vantage point has those labels"))
	}
	for _, vp := range list.GetVantagePoints() {
		names = append(names, vp.GetName())
	}
	return names, nil
}

// period holds the flags that bound a span of time.
type period struct {
	Since moment `help:"From this time: RFC 3339, or a span before now such as 10m." placeholder:"TIME"`
	Until moment `help:"Up to this time." placeholder:"TIME"`
}

// moment is a time on the command line. One without a zone is in UTC, as all output is.
type moment struct{ stamp *timestamppb.Timestamp }

func (m *moment) UnmarshalText(text []byte) error {
	if d, err := time.ParseDuration(string(text)); err == nil && text[0] != '+' {
		m.stamp = timestamppb.New(time.Now().Add(-d.Abs()))
		return nil
	}
	if count, inDays := strings.CutSuffix(string(text), "d"); inDays {
		if days, err := strconv.ParseUint(count, 10, 16); err == nil {
			m.stamp = timestamppb.New(time.Now().Add(-24 * time.Hour * time.Duration(days)))
			return nil
		}
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.Parse(layout, strings.Replace(strings.ToUpper(string(text)), " ", "T", 1)); err == nil {
			m.stamp = timestamppb.New(t)
			return nil
		}
	}
	return fmt.Errorf("%q is neither a time such as 2027-01-04T15:04:05Z nor a span before now such as 10m or 7d", text)
}

// asNumber is written 64500 or AS64500.
type asNumber uint32

func (a *asNumber) UnmarshalText(text []byte) error {
	n, err := wire.ParseASN(string(text))
	*a = asNumber(n)
	return err
}

// eventID is written 12 or #12.
type eventID uint64

func (id *eventID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(strings.TrimPrefix(string(text), "#"), 10, 64)
	if err != nil || n == 0 {
		return fmt.Errorf("%q is not an event's id, which counts from 1", text)
	}
	*id = eventID(n)
	return nil
}

// enums reverses api.Name.
func enums[E interface {
	~int32
	protoreflect.Enum
}](flag string, names []string) ([]E, error) {
	var known []string
	values := map[string]E{}
	for e := E(1); api.Name(e) != ""; e++ {
		known, values[api.Name(e)] = append(known, api.Name(e)), e
	}
	var out []E
	for _, name := range names {
		e, ok := values[strings.ToLower(name)]
		if !ok {
			return nil, fmt.Errorf("%s: %q is none of %s", flag, name, strings.Join(known, ", "))
		}
		out = append(out, e)
	}
	return out, nil
}
