// Package watchlist says which destinations are watched more closely than the rest, and what that costs.
package watchlist

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/target"
)

// Setting is the key under which the catalog has the rows.
const Setting = "watchlist"

// MostShare of a vantage point's budget can be reserved. A prober leaves the watch that much on top of its usual share.
const MostShare = probe.MostYield - probe.WatchShare

// Row is about the destinations that have a label, or else those in a prefix.
type Row struct {
	Name   string       `cbor:"1,keyasint,omitempty"`
	Value  string       `cbor:"2,keyasint,omitempty"`
	Prefix netip.Prefix `cbor:"3,keyasint,omitzero"`
	// Interval is the time within which each of their paths is traced again, or zero.
	Interval time.Duration `cbor:"4,keyasint,omitempty"`
	// Shape is nil for each prober's own.
	Shape *probe.Shape `cbor:"5,keyasint,omitempty"`
}

// Equal reports whether two rows say the same.
func (r Row) Equal(o Row) bool { return reflect.DeepEqual(r, o) }

// Cost returns the probes a second that some paths take at an interval.
func Cost(paths int, interval time.Duration) float64 {
	return float64(paths*probe.Order{Kind: probe.Trace}.Cost()) / interval.Seconds()
}

// List is some rows, applied to the destinations' labels. It is never modified, and nil has no rows.
type List struct {
	rows []Row
	// byValue, byPrefix and labelled hold numbers of rows, in order.
	byValue  map[string][]int
	byPrefix *bart.Table[[]int]
	labelled map[route.Addr][]int
	// stamp is the sum of a checksum for each row that has a shape, and one for each destination that such a row has by a label.
	stamp uint32
}

// Labels yields destinations with all their labels.
type Labels = iter.Seq2[route.Addr, map[string]string]

// New applies some rows to some labels.
func New(rows []Row, labels Labels) *List {
	if len(rows) == 0 {
		return nil
	}
	l := &List{rows: rows, byValue: map[string][]int{}, byPrefix: &bart.Table[[]int]{}, labelled: map[route.Addr][]int{}}
	for i, r := range rows {
		if r.Shape != nil {
			l.stamp += checksum(i, r.Prefix, *r.Shape)
		}
		if value := strings.ToLower(r.Value); !r.Prefix.IsValid() {
			l.byValue[value] = append(l.byValue[value], i)
		} else {
			same, _ := l.byPrefix.Get(r.Prefix)
			l.byPrefix.Insert(r.Prefix, append(same, i))
		}
	}
	return l.With(labels)
}

// With returns the list once some destinations have new labels. It is the same pointer unless that matters to it.
func (l *List) With(labels Labels) *List {
	if l == nil {
		return nil
	}
	next := l
	for dest, its := range labels {
		rows := l.rowsWith(its)
		if slices.Equal(rows, next.labelled[dest]) {
			continue
		}
		if next == l {
			next = &List{l.rows, l.byValue, l.byPrefix, maps.Clone(l.labelled), l.stamp}
		}
		next.stamp += l.stampOf(dest, rows) - l.stampOf(dest, next.labelled[dest])
		if next.labelled[dest] = rows; rows == nil {
			delete(next.labelled, dest)
		}
	}
	return next
}

func (l *List) stampOf(dest route.Addr, rows []int) uint32 {
	for _, i := range rows {
		if l.rows[i].Shape != nil {
			return checksum(i, dest.IP())
		}
	}
	return 0
}

func checksum(parts ...any) uint32 {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return binary.BigEndian.Uint32(sum[:])
}

// ShapeStamp changes whenever some destination's shape does. It is the same on every server, and zero if no row gives a shape.
func (l *List) ShapeStamp() uint32 {
	if l == nil {
		return 0
	}
	return l.stamp
}

// rowsWith finds labels as a filter does, in any spelling.
func (l *List) rowsWith(labels map[string]string) (rows []int) {
	for name, value := range labels {
		for _, i := range l.byValue[strings.ToLower(value)] {
			if target.LabelName(name) == target.LabelName(l.rows[i].Name) {
				rows = append(rows, i)
			}
		}
	}
	slices.Sort(rows)
	return rows
}

// Rows returns them all, for reading only.
func (l *List) Rows() []Row {
	if l == nil {
		return nil
	}
	return l.rows
}

// rowsOf returns the numbers of the rows that are about a destination, in order and for reading only.
func (l *List) rowsOf(dest route.Addr) []int {
	if l == nil {
		return nil
	}
	rows := l.labelled[dest]
	if ip := dest.IP(); l.byPrefix.Contains(ip) {
		for _, more := range l.byPrefix.Supernets(netip.PrefixFrom(ip, ip.BitLen())) {
			rows = slices.Concat(rows, more)
		}
		slices.Sort(rows)
	}
	return rows
}

// Interval returns the shortest that any row gives a destination, or zero.
func (l *List) Interval(dest route.Addr) (shortest time.Duration) {
	for _, i := range l.rowsOf(dest) {
		if its := l.rows[i].Interval; its != 0 && (shortest == 0 || its < shortest) {
			shortest = its
		}
	}
	return shortest
}

// Shape returns that of the first row which gives a destination one, or nil.
func (l *List) Shape(dest route.Addr) *probe.Shape {
	for _, i := range l.rowsOf(dest) {
		if l.rows[i].Shape != nil {
			return l.rows[i].Shape
		}
	}
	return nil
}

// HasShapes reports whether any row gives one.
func (l *List) HasShapes() bool {
	return slices.ContainsFunc(l.Rows(), func(r Row) bool { return r.Shape != nil })
}
