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
	// forming is how long a claim follows its paths to further places. A later fault may take them there too, and must page.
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
	// Rest says that it has every cut that no event has, since its rule has as many alerts for those as it may.
	Rest bool `cbor:"7,keyasint,omitempty"`
}

// link names a link by its far end, since paths come to the near one by any of its ports. It is "" for a refusal, which any router that lacks a route sends.
func (c Cut) link() string {
	switch {
	case c.Refused || c.At == "":
		return ""
	case c.Next == c.At:
		return "past " + c.At
	}
	return c.Next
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
		switch {
		case c.Untold, now != cl.Told && c.outlastsEvent(): // it may have met the next fault
		case now.Sub(cl.Told) <= forming:
			if c.Refused {
				cl.Refusers = with(cl.Refusers, c.At)
			}
			if cl.Hops, cl.Links = with(cl.Hops, c.At), with(cl.Links, c.link()); c.Event == 0 {
				cl.Dests = with(cl.Dests, c.Dest.String())
			}
		case has(cl.Hops, c.At):
			cl.Links = with(cl.Links, c.link())
		case has(cl.Events, c.Event):
			cl.Later = with(cl.Later, c.At)
		}
		spread := !c.Refused && !has(cl.Events, c.Earlier)
		if c.Paths == 0 && !c.Untold && slices.Contains(sure, c.Event) && (spread || c.Began <= cl.Told || len(cl.Events) == 0) {
			cl.Follow(c.Event)
		}
	}
}

// Has reports whether a cut is part of the claim's outage. dead says whether a hop passes no path at all.
func (cl *Claim) Has(c Cut, dead func(hop string) bool) bool {
	// Only an event can show that a refusal is another fault's. A router that is short of refusals makes its paths end a hop early.
	refusedSoon := c.Event == 0 && c.From.Sub(cl.Told) < Together && (c.Refused && has(cl.Hops, c.At) || !c.Refused && has(cl.Refusers, c.Next) || c.Refused && has(cl.Links, c.At))
	switch age := cl.Told.Sub(c.From); {
	case has(cl.Events, c.Event), has(cl.Links, c.link()), refusedSoon:
		return true
	case has(cl.Events, c.Earlier) && (has(cl.Hops, c.At) || has(cl.Later, c.At) || c.At == "" || len(cl.Hops) == mostNames):
		return true
	case has(cl.Hops, c.At) && (age >= 0 || !c.Refused && dead(c.At)):
		return true
	case c.Event == 0 && (cl.Rest || len(cl.Events) == 0 && age >= 0 && age < forming):
		return true
	}
	return c.Paths > 0 && len(cl.Dests) > 0 && (c.Event == 0 || c.From <= cl.Told) && has(cl.Dests, c.Dest.String())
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
