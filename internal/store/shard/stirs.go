package shard

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
)

// stir is where and when a round of an incident has moved paths. An incident is seldom found whole,
// so it may have moved any other path across those hops too.
type stir struct {
	_             struct{} `cbor:",toarray"`
	Event         event.ID
	Began, Closed route.Time
	// Hops says when each was learnt, so that the answers of a round which had closed by then stay as they are.
	Hops map[route.Addr]route.Time
}

// A stir keeps the hop at which a detour branches off and the first few that it leaves, up to a number in all.
const stirDepth, mostStirred = 4, 1024

func (s *State) openStir(l *EventLedger) *stir {
	if i := slices.IndexFunc(s.stirs, func(st stir) bool { return st.Event == l.ID && st.Closed == 0 }); i >= 0 {
		return &s.stirs[i]
	}
	return nil
}

// noteStir takes in detours that a round's book has just been given.
func (s *State) noteStir(l *EventLedger, incident bool, detours []detour.Detour) {
	st := s.openStir(l)
	if st == nil && !incident {
		return
	} else if st == nil {
		s.stirs = append(s.stirs, stir{Event: l.ID, Began: l.began, Hops: map[route.Addr]route.Time{}})
		st, detours = &s.stirs[len(s.stirs)-1], l.Detours.All()
	}
	for _, d := range detours {
		for _, hop := range slices.Concat(d.Before[max(len(d.Before)-1, 0):], d.Old[:min(len(d.Old), stirDepth)]) {
			if hop.Answers() && st.Hops[hop] == 0 && len(st.Hops) < mostStirred {
				st.Hops[hop] = s.now
			}
		}
	}
}

// bearsOn reports whether it is another event's, and went on as a round began, or routers may still have been undoing it.
func (st stir) bearsOn(l *EventLedger) bool {
	return st.Event != l.ID && st.Began < l.began && (st.Closed == 0 || st.Closed.Add(convergedAfter) > l.began)
}

// stirred reports whether another incident may have had a path off a leg as a round began.
func (s *State) stirred(l *EventLedger, g *leg) bool {
	return slices.ContainsFunc(s.stirs, func(st stir) bool {
		return st.bearsOn(l) && st.Began.Add(convergedAfter) > g.at && slices.ContainsFunc(g.route.Hops, func(hop route.Addr) bool {
			learnt := st.Hops[hop]
			return learnt != 0 && (!l.Closed || learnt < l.ClosedAt)
		})
	})
}

// forgetStirs drops those that no round needs, or is likely to.
func (s *State) forgetStirs() {
	rounds := s.inMemoryLedgers()
	s.stirs = slices.DeleteFunc(s.stirs, func(st stir) bool {
		return st.Closed != 0 && s.now.Sub(st.Closed) > lingerFor && !slices.ContainsFunc(rounds, st.bearsOn)
	})
}

func (s *State) cloneStirs() []stir {
	all := slices.Clone(s.stirs)
	for i := range all {
		all[i].Hops = maps.Clone(all[i].Hops)
	}
	return all
}
