package analyze

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// move is one path changing at one trace.
type move struct {
	path *path
	at   route.Time
}

// group is the losses that one event caused.
type group struct {
	losses []*loss
	at     route.Time
	// moved holds, for each path, the spell of the largest loss that it took part in.
	moved map[*path]*spell
}

// gather joins each loss, largest first, to the event that already explains most of its moves.
// Hops on one stretch of route are lost by the same traces; unrelated events in one round are not.
func gather(losses []*loss) (groups []*group) {
	slices.SortStableFunc(losses, func(a, b *loss) int { return len(b.lost) - len(a.lost) })
	owner := map[move]*group{}
	for _, l := range losses {
		var g *group
		shared := map[*group]int{}
		for _, s := range l.lost {
			if o := owner[move{s.path, s.lost}]; o != nil {
				if shared[o]++; shared[o] > shared[g] {
					g = o
				}
			}
		}
		if 2*shared[g] < len(l.lost) {
			g = &group{at: l.at, moved: map[*path]*spell{}}
			groups = append(groups, g)
		}
		g.losses = append(g.losses, l)
		for _, s := range l.lost {
			m := move{s.path, s.lost}
			owner[m], g.moved[s.path] = cmp.Or(owner[m], g), cmp.Or(g.moved[s.path], s)
		}
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(a.at, b.at) })
	return groups
}

// withoutReturns drops the losses that are only an earlier one's paths leaving their detour for the old hop.
// It goes hop by hop, since the trace that shows a return may show another event too.
func withoutReturns(losses []*loss) (kept []*loss) {
	slices.SortStableFunc(losses, func(a, b *loss) int { return cmp.Compare(a.at, b.at) })
	away := map[*path][]*spell{}
	for _, l := range losses {
		back := 0
		for _, s := range l.lost {
			away[s.path] = slices.DeleteFunc(away[s.path], func(old *spell) bool { return old.back < l.at })
			if slices.ContainsFunc(away[s.path], s.gaveWayTo) {
				back++
			}
		}
		if 2*back > len(l.lost) {
			continue
		}
		kept = append(kept, l)
		for _, s := range l.lost {
			away[s.path] = append(away[s.path], s.absences()...)
		}
	}
	return kept
}

// gaveWayTo reports whether s began while its path was away from an old hop, and ended with its return, at which that hop may be silent.
func (s *spell) gaveWayTo(old *spell) bool {
	if s.first < old.lost || old.back < s.lost || s.cut && old.back > s.lost {
		return false
	}
	return slices.Contains(s.joined, old.hop) && 2*s.novel < len(s.joined) || s.novel == 0 && !s.cut && (s.muffled || old.back == s.lost)
}

// undone returns when nine in ten of the paths had come back, or zero.
func (g *group) undone() route.Time {
	var returns []route.Time
	for _, s := range g.moved {
		if all := s.absences(); all[len(all)-1].back != 0 {
			returns = append(returns, all[len(all)-1].back)
		}
	}
	slices.Sort(returns)
	if needed := (9*len(g.moved) + 9) / 10; len(returns) >= needed {
		return returns[needed-1]
	}
	return 0
}

func (g *group) event() Event {
	e := Event{FirstSeen: g.at.Std(), Changed: len(g.moved)}
	if undone := g.undone(); undone != 0 {
		e.UndoneAt = new(undone.Std())
	}
	vps, left, joined := map[route.VP]bool{}, crossings{}, crossings{}
	for _, l := range g.losses {
		for _, s := range l.lost {
			vps[s.path.vp] = true
			left.add(s.path, s.hop)
			joined.add(s.path, s.joined...)
		}
	}
	maps.DeleteFunc(joined, func(hop route.Addr, _ map[*path]bool) bool { return left[hop] != nil })
	busiest := left.ranked()
	e.VPs, e.Left, e.Joined = slices.Sorted(maps.Keys(vps)), names(busiest), names(joined.common())
	e.Unchanged = g.stayedOn(busiest[0])
	return e
}

// stayedOn counts the paths that went on crossing hop, and were not moved elsewhere along their route either.
func (g *group) stayedOn(hop route.Addr) int {
	stayed := map[*path]bool{}
	for _, l := range g.losses {
		for _, s := range l.kept {
			if s.hop == hop && g.moved[s.path] == nil {
				stayed[s.path] = true
			}
		}
	}
	return len(stayed)
}

// crossings holds the paths through each of some hops.
type crossings map[route.Addr]map[*path]bool

func (c crossings) add(p *path, hops ...route.Addr) {
	for _, hop := range hops {
		if c[hop] == nil {
			c[hop] = map[*path]bool{}
		}
		c[hop][p] = true
	}
}

// ranked returns the hops, busiest first.
func (c crossings) ranked() []route.Addr {
	return slices.SortedFunc(maps.Keys(c), func(a, b route.Addr) int { return cmp.Or(len(c[b])-len(c[a]), a.Compare(b)) })
}

// common leaves out of ranked the hops with one path, or under a tenth of the busiest one's,
// which say more about a destination than about the event.
func (c crossings) common() []route.Addr {
	hops := c.ranked()
	if len(hops) == 0 {
		return nil
	}
	most := len(c[hops[0]])
	return slices.DeleteFunc(hops, func(h route.Addr) bool { return len(c[h]) < min(most, 2) || 10*len(c[h]) < most })
}

func names(hops []route.Addr) []string {
	out := make([]string, len(hops))
	for i, hop := range hops {
		out[i] = hop.String()
	}
	return out
}
