package blob

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A detail's second field says what else it has.
const (
	isCarried = 1 << iota
	hasLists
)

// Trace appends t exactly, malformed or not. It is short if its time is near at.
func (w *Writer) Trace(t *route.Trace, at route.Time) {
	w.Route(t.Route)
	w.Int(int64(t.At - at))
	w.Bool(t.Mixed)
	w.Len(len(t.Details))
	for _, d := range t.Details {
		var flags uint64
		if d.Carried {
			flags |= isCarried
		}
		if len(d.Labels)+len(d.Others) > 0 {
			flags |= hasLists
		}
		w.Int(int64(d.RTT))
		if w.Uint(flags); flags&hasLists != 0 {
			w.Addrs(d.Others)
			w.Len(len(d.Labels))
			for _, label := range d.Labels {
				w.Uint(uint64(label))
			}
		}
	}
}

// Trace reads what Writer.Trace wrote with the same time.
func (r *Reader) Trace(at route.Time) *route.Trace {
	t := &route.Trace{Route: r.Route(), At: at + route.Time(r.Int()), Mixed: r.Bool(), Details: list[route.Detail](r)}
	for i := range t.Details {
		d := &t.Details[i]
		d.RTT = time.Duration(r.Int())
		flags := r.Below(2 * hasLists)
		if d.Carried = flags&isCarried != 0; flags&hasLists != 0 {
			d.Others = r.Addrs()
			for range r.Len() {
				d.Labels = append(d.Labels, uint32(r.Uint()))
			}
		}
	}
	return t
}

// Route appends a route.
func (w *Writer) Route(rt route.Route) {
	w.Addrs(rt.Hops)
	w.Uint(uint64(rt.Stop))
	w.Uint(uint64(rt.Code))
}

// Route reads a route.
func (r *Reader) Route() route.Route {
	return route.Route{Hops: r.Addrs(), Stop: route.Stop(r.Uint()), Code: uint8(r.Uint())}
}

// Addrs appends a list of addresses.
func (w *Writer) Addrs(addrs []route.Addr) {
	w.Len(len(addrs))
	for _, a := range addrs {
		w.Addr(a)
	}
}

// Addrs reads one.
func (r *Reader) Addrs() []route.Addr {
	addrs := list[route.Addr](r)
	for i := range addrs {
		addrs[i] = r.Addr()
	}
	return addrs
}

// list reads a length, and returns so many items, or nil for none.
func list[T any](r *Reader) []T {
	n := r.Len()
	return slices.Grow([]T(nil), n)[:n:n]
}
