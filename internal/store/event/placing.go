package event

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Placing says where one round of an event is, by what the operator's routers are known to be. The pool has only traces to go by.
// It takes the place of the pool's guess and, if it is sure itself, of whatever the pool says. It needs the third cluster version.
type Placing struct {
	Event ID  `cbor:"1,keyasint"`
	Round int `cbor:"2,keyasint"`
	// Cause is Hidden, or else the round's placing is withdrawn.
	Cause    Cause        `cbor:"3,keyasint,omitempty"`
	Suspects []route.Addr `cbor:"4,keyasint,omitempty"`
}

// PlacingOf returns a round's. Its cause is the zero value if there is none.
func (e *Event) PlacingOf(round int) Placing {
	if i := slices.IndexFunc(e.Placings, func(p Placing) bool { return p.Round == round }); i >= 0 {
		return e.Placings[i]
	}
	return Placing{Event: e.ID, Round: round}
}

func (e *Event) placed(r Round, number int) Round {
	if p := e.PlacingOf(number); p.Cause.Hidden && (p.Cause.Sure || !r.Cause.Sure) {
		r.Cause, r.Suspects = p.Cause, p.Suspects
	}
	return r
}

// Place gives an event a placing, which its later snapshots keep.
func (b *Book) Place(p Placing) {
	last := b.Get(p.Event)
	if last == nil {
		return
	}
	e := *last
	e.Placings = slices.DeleteFunc(slices.Clone(e.Placings), func(o Placing) bool { return o.Round == p.Round })
	if e.Version = b.version + 1; p.Cause.Hidden {
		e.Placings = append(e.Placings, p)
	}
	b.Adopt(&e)
}
