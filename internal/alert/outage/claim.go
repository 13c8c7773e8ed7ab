package outage

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// mostNames bounds each of a claim's lists, since all alerts are written at each change of any.
	mostNames = 128
	// forming is how long a claim follows its events' paths to further places. A later fault may take them there too, and must page.
	forming = 30 * time.Second
)

// Claim says which of the paths that are cut off an alert has told of. It names their events and places, since they may be millions.
type Claim struct {
	// Told is when the alert last paged.
	Told   route.Time `cbor:"1,keyasint"`
	Events []uint64   `cbor:"2,keyasint,omitempty"`
	// Hops are the last that answer, and Links those on which paths vanish.
	Hops  []string `cbor:"3,keyasint,omitempty"`
	Links []string `cbor:"4,keyasint,omitempty"`
	// Dests are those of its paths that no event has.
	Dests []string `cbor:"5,keyasint,omitempty"`
	// Later are the hops to which its breaks have moved since.
	Later []string `cbor:"6,keyasint,omitempty"`
	// Refusers are those of the Hops that refuse.
	Refusers []string `cbor:"8,keyasint,omitempty"`
	// Routes name the networks to which routes were lost and the places blamed, and Unrouted the destinations. Release 0.5.0 drops them.
	Routes   []string `cbor:"9,keyasint,omitempty"`
	Unrouted []string `cbor:"10,keyasint,omitempty"`
	// Toward are the routers that its Links lead to. Release 0.5.0 drops them.
	Toward []string `cbor:"11,keyasint,omitempty"`
	// Rest says that it has every cut that no event has, since its rule has as many alerts for those as it may.
	Rest bool `cbor:"7,keyasint,omitempty"`
}

func (c Cut) outlastsEvent() bool {
	return c.Event == 0 && c.Earlier != 0 || c.Closed != 0 && c.Traced > c.Closed
}

// Add takes in the cuts for which the alert pages.
func (cl *Claim) Add(cuts Cuts, now route.Time) {
	cl.Told = now
	for _, id := range cuts.Events() {
		cl.Follow(id)
	}
	cl.Extend(cuts, now)
}

// Follow takes in an event's paths.
func (cl *Claim) Follow(event uint64) { cl.Events = with(cl.Events, event) }

// Extend takes in more of the places and events of cuts that it has.
func (cl *Claim) Extend(cuts Cuts, now route.Time) {
	sure := cuts.those(func(c Cut) bool { return c.Sure > 0 }).Events()
	for _, c := range cuts {
		if c.Paths == 0 && !c.Untold && slices.Contains(sure, c.Event) && cl.Meets(c) {
			cl.Follow(c.Event)
		}
	}
	for _, c := range cuts {
		young := now.Sub(cl.Told) <= forming
		switch {
		case c.Untold, now != cl.Told && c.outlastsEvent(): // it may have met the next fault
		case now == cl.Told || young && (has(cl.Events, c.Event) || cl.atRouter(c)):
			cl.learn(c)
		case cl.atRouter(c), cl.converges(c):
			cl.Links = with(cl.Links, c.Link)
		case has(cl.Events, c.Event):
			cl.Later = with(cl.Later, c.At)
		}
	}
}

func (cl *Claim) learn(c Cut) {
	cl.Hops, cl.Links = with(with(cl.Hops, c.At), c.Router), with(cl.Links, c.Link)
	cl.Toward = with(cl.Toward, c.Toward)
	if c.Refused {
		cl.Refusers = with(cl.Refusers, c.At)
	}
	if c.Unrouted && c.Link == "" {
		cl.Routes, cl.Unrouted = with(with(cl.Routes, c.Blamed), c.Routes), with(cl.Unrouted, c.Dest.String())
	}
	if c.Event == 0 {
		cl.Dests = with(cl.Dests, c.Dest.String())
	}
}

func (cl *Claim) atRouter(c Cut) bool { return has(cl.Hops, c.At) || has(cl.Hops, c.Router) }

// converges reports whether a cut is on another link into one of its routers, and was found about as it paged. A later one is news.
func (cl *Claim) converges(c Cut) bool {
	return has(cl.Toward, c.Toward) && c.From.Sub(cl.Told) <= forming
}

// Meets reports whether the event of a cut that it has is about the same fault. One that began since the page, anywhere else,
// is another fault on the same paths.
func (cl *Claim) Meets(c Cut) bool {
	return c.Began <= cl.Told || c.Link != "" && !has(cl.Events, c.Earlier) && (has(cl.Links, c.Link) || cl.atRouter(c))
}

// Has reports whether a cut is part of the claim's outage. dead says whether a hop passes no path at all.
func (cl *Claim) Has(c Cut, dead func(hop string) bool) bool {
	switch {
	case has(cl.Events, c.Event), has(cl.Links, c.Link), cl.lacksRoute(c), c.Event == 0 && cl.converges(c), c.Event == 0 && cl.Rest:
		return true
	case has(cl.Events, c.Earlier) && (cl.atRouter(c) || has(cl.Later, c.At) || c.At == "" || len(cl.Hops) == mostNames):
		return true
	case cl.atRouter(c) && c.At != "" && !c.Refused && (len(cl.Links) == mostNames && c.From <= cl.Told || dead(c.At)):
		return true
	}
	return c.Paths > 0 && len(cl.Dests) > 0 && (c.Event == 0 || c.From <= cl.Told) && has(cl.Dests, c.Dest.String())
}

// lacksRoute reports whether a cut may be for want of the routes that the claim's paths have lost. The router that misses them
// tells nothing: it changes as routers converge, and one refuses the packets of every customer.
func (cl *Claim) lacksRoute(c Cut) bool {
	routes := has(cl.Routes, c.Routes)
	again := has(cl.Unrouted, c.Dest.String()) || routes && len(cl.Unrouted) == mostNames
	if c.Unrouted && c.Link == "" && again && (c.Event == 0 || has(cl.Routes, c.Blamed)) {
		return true
	}
	// A router that is short of refusals makes its paths end a hop early. Only an event can show that more of a network's routes are another fault's.
	refuser := c.Link == "" && (cl.atRouter(c) || has(cl.Links, c.At)) || !c.Refused && has(cl.Refusers, c.Next)
	unnamed := len(cl.Routes) == mostNames || len(cl.Routes) == 0 && (len(cl.Refusers) > 0 || has(cl.Links, c.At))
	return c.Event == 0 && refuser && (routes || unnamed) && c.From.Sub(cl.Told) < Together
}

// HasMost reports whether it has most of an outage's paths.
func (cl *Claim) HasMost(cuts Cuts) bool {
	own := cuts.those(func(c Cut) bool { return cl.Has(c, func(string) bool { return false }) })
	return 2*own.Most().Paths > cuts.Most().Paths || len(own) == len(cuts)
}

func has[T cmp.Ordered](sorted []T, value T) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}

func with[T cmp.Ordered](sorted []T, value T) []T {
	var none T
	if i, found := slices.BinarySearch(sorted, value); !found && value != none && len(sorted) < mostNames {
		return slices.Insert(sorted, i, value)
	}
	return sorted
}
