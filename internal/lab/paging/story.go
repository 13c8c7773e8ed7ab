// Package paging judges pages. It plays seeded stories of faults through whole servers and probers, in virtual time,
// and compares what their webhooks were sent with the truth. It uses only the public API, and none of the rules of alerts.
package paging

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Kind says where a fault is.
type Kind string

// A reroute cuts nothing off. The others are outages.
const (
	Reroute Kind = "reroute" // the link from the core to a border router
	Router  Kind = "router"  // a border router, with all its customers
	Filter  Kind = "filter"  // the core router refuses one customer's packets
	Port    Kind = "port"    // a customer's link
	Routes  Kind = "routes"  // the same, but the routes are withdrawn, so the ingress routers refuse
	Site    Kind = "site"    // a customer's edge router
	Hosts   Kind = "hosts"   // up to three of a customer's hosts
)

// Span is a stretch of a story.
type Span struct{ From, To time.Duration }

func (s Span) has(at time.Duration) bool { return s.From <= at && at < s.To }

// Fault is one cause. No customer is cut off by two in a story, so each page has one that it can be for.
type Fault struct {
	Kind Kind
	// At is a border router for a Reroute or a Router, and otherwise a customer.
	At   int
	Stop route.Stop
	Code uint8
	// Spans has several if it flaps.
	Spans []Span
	// Partly, if set, is when all hosts but two come back.
	Partly time.Duration
	// Window, if set, is planned work at its link. It allows outages unless Strict.
	Window *Span
	Strict bool
}

func (f Fault) whole() Span { return Span{f.Spans[0].From, f.Spans[len(f.Spans)-1].To} }

func (f Fault) holds(at time.Duration) bool {
	return slices.ContainsFunc(f.Spans, func(s Span) bool { return s.has(at) })
}

func (f Fault) concerns(c Customer) bool {
	if f.Kind == Reroute || f.Kind == Router {
		return c.Border == f.At
	}
	return c.Number == f.At
}

func (f Fault) hits(c Customer, host int, at time.Duration) bool {
	return f.concerns(c) && f.holds(at) && (f.Kind != Hosts || host < 3) && (f.Partly == 0 || at < f.Partly || host < 2)
}

// lastRouter is the last that answers on a path which it cuts off.
func (f Fault) lastRouter(site int, c Customer) string {
	switch f.Kind {
	case Routes:
		return ingress(site)
	case Router, Filter:
		return coreOf(c.Border)
	case Port:
		return borderAt(c.Border)
	case Site:
		return c.edge()
	default:
		return c.inner()
	}
}

// Act is something that an operator does, or that befalls the cluster. None should change a page.
type Act string

// The imports are of the paths of the first fault.
const (
	Crash       Act = "crash"        // the catalog's leader is gone for 15 s
	Restore     Act = "restore"      // all servers are lost just after a backup, and it is restored 15 s later
	ImportTruth Act = "import-truth" // another tool's traces of five seconds ago
	ImportStale Act = "import-stale" // healthy routes, dated now, as those of a text file are
	RenameRules Act = "rename-rules"
	AddWebhook  Act = "add-webhook"
	Remove      Act = "remove" // the last host of a customer with no fault goes
)

// Upset is an Act and its time.
type Upset struct {
	Act Act
	At  time.Duration
}

// Story is all that is played. Its times count from when every route is known.
type Story struct {
	Servers   int
	Inventory bool
	Customers []Customer
	Faults    []Fault
	Upsets    []Upset
}

func (s *Story) String() string {
	text := fmt.Sprintf("%d servers, inventory %v, upsets %v", s.Servers, s.Inventory, s.Upsets)
	for _, f := range s.Faults {
		text += fmt.Sprintf("\n  %s at %d, %v %d, during %v", f.Kind, f.At, f.Stop, f.Code, f.Spans)
		if f.Window != nil {
			text += fmt.Sprintf(", window %v, strict %v, partly mended at %v", *f.Window, f.Strict, f.Partly)
		}
		for _, c := range s.Customers {
			if f.concerns(c) {
				text += fmt.Sprintf("\n    %+v", c)
			}
		}
	}
	return text
}

// end is when the last fault or window does.
func (s *Story) end() (last time.Duration) {
	for _, f := range s.Faults {
		last = max(last, f.whole().To, cmp.Or(f.Window, &Span{}).To)
	}
	return last
}

type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) seconds(least, most int) time.Duration {
	return time.Duration(least*1000+d.IntN((most-least)*1000)) * time.Millisecond
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// Draw returns the story of a seed.
func Draw(seed uint64) *Story {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := &Story{Servers: pick(d, 1, 1, 1, 3), Inventory: d.oneIn(2)}
	for i := range 3 * borders {
		c := Customer{Number: i, Border: i % borders, Hosts: pick(d, 1, 2, 3, 6, 12, 25), Imported: d.oneIn(2)}
		if i < borders { // so that a reroute is always large enough to page
			c.Hosts = pick(d, 60, 100)
		}
		c.Listed = c.Hosts <= 6 && d.oneIn(3)
		s.Customers = append(s.Customers, c)
	}
	from := 15 * time.Second
	for want := 1 + d.IntN(3); len(s.Faults) < want; {
		if f := d.fault(s, from, len(s.Faults) == 0 && want > 1); !slices.ContainsFunc(s.Faults, func(other Fault) bool { return s.clash(f, other) }) {
			s.Faults = append(s.Faults, f)
			from += pick(d, d.seconds(0, 3), d.seconds(3, 20), d.seconds(20, 100))
		}
	}
	for range d.IntN(3) {
		act := pick(d, Crash, Restore, ImportTruth, ImportTruth, ImportStale, RenameRules, AddWebhook, Remove)
		s.Upsets = append(s.Upsets, Upset{act, pick(d, s.Faults...).whole().From + pick(d, d.seconds(0, 15), d.seconds(15, 90))})
	}
	slices.SortFunc(s.Upsets, func(a, b Upset) int { return cmp.Compare(a.At, b.At) })
	return s
}

// clash reports whether a page could be for either fault.
func (s *Story) clash(a, b Fault) bool {
	if (a.Kind == Reroute) != (b.Kind == Reroute) {
		return (a.Kind == Router || b.Kind == Router) && a.At == b.At
	}
	return a.Kind == Reroute || slices.ContainsFunc(s.Customers, func(c Customer) bool { return a.concerns(c) && b.concerns(c) })
}

// fault draws one. A backdrop is often a long reroute, which the later faults then meet.
func (d dice) fault(s *Story, from time.Duration, backdrop bool) Fault {
	f := Fault{Kind: pick(d, Reroute, Router, Filter, Port, Port, Routes, Site, Hosts, Hosts), At: d.IntN(len(s.Customers)), Stop: route.Unreachable}
	if backdrop && d.oneIn(2) {
		f.Kind = Reroute
	}
	if len(s.Faults) > 0 && s.Faults[0].Kind == Reroute && !d.oneIn(4) {
		f.At = s.Faults[0].At + borders*d.IntN(3)
	}
	f.Spans = []Span{{from, from + d.seconds(100, 160)}}
	switch f.Kind {
	case Reroute:
		f.At, f.Stop, f.Spans[0].To = f.At%borders, route.Reached, from+d.seconds(100, 240)
	case Router:
		f.At, f.Stop = f.At%borders, route.Dark
	case Filter:
		f.Code = 13
	case Port:
		f.Stop = pick(d, route.Dark, route.Unreachable)
	case Site:
		f.Stop = pick(d, route.Dark, route.Unreachable, route.Loop)
	case Hosts:
		if f.Stop = pick(d, route.Dark, route.Unreachable); f.Stop == route.Unreachable {
			f.Code = 1
		}
	}
	switch end := f.Spans[0].To; {
	case (f.Kind == Reroute || f.Kind == Port) && d.oneIn(2):
		f.Window, f.Strict = &Span{from - 10*time.Second, end + d.seconds(30, 100)}, f.Kind == Reroute && d.oneIn(3)
		if d.oneIn(3) { // the work overruns
			if f.Spans[0].To = f.Window.To + d.seconds(100, 130); f.Kind == Port && d.oneIn(2) {
				f.Partly = end
			}
		}
	case f.Kind != Reroute && d.oneIn(5):
		for range 1 + d.IntN(3) { // each lull is well within the hold
			back := end + d.seconds(5, 20)
			end = back + d.seconds(30, 50)
			f.Spans = append(f.Spans, Span{back, end})
		}
	}
	return f
}
