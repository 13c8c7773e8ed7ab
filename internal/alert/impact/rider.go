package impact

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/route"
)

// riderHarm is what a digest.Rider did.
type riderHarm struct {
	roundHarm
	hop, dest  route.Addr
	usual, cut route.Route
}

// riderHarmOf keeps only the dark of what the rider's sample shows. The rest is its round's.
func riderHarmOf(r *digest.Rider, h roundHarm) *riderHarm {
	onlyDark := func(s digest.Spell) digest.Spell {
		for i, p := range s.Phases {
			s.Phases[i] = digest.Phase{From: p.From, Dark: p.Dark, LastDark: p.LastDark}
		}
		return s
	}
	h.all = onlyDark(h.all)
	for name, s := range h.labels {
		if h.labels[name] = onlyDark(s); !hasDark(s) {
			delete(h.labels, name)
		}
	}
	return &riderHarm{h, r.Hop, r.Dest, r.Usual, r.Cut}
}

func hasDark(s digest.Spell) bool {
	return slices.ContainsFunc(s.Phases, func(p digest.Phase) bool { return p.Dark > 0 })
}

// has reports whether there is one, and it counts a path with some usual route.
func (r *riderHarm) has(usual route.Route) bool {
	return r != nil && (&digest.Rider{Hop: r.hop}).Has(usual)
}

// withRiders adds each round's rider as a round of no event, at its own place.
func (d *Assessor) withRiders(rounds []pastRound) []pastRound {
	notes := d.Annotator()
	for _, r := range rounds {
		if r.rider != nil {
			cause := fault.BreakOf(notes.Territory, r.rider.dest, r.rider.usual, r.rider.cut).Cause()
			notes.Cause(cause)
			its := &api.Round{BeganAt: r.GetBeganAt(), ClosedAt: r.GetClosedAt(), Cause: cause, Locality: notes.Locality(cause)}
			rounds = append(rounds, pastRound{Round: its, roundHarm: r.rider.roundHarm})
		}
	}
	return rounds
}
