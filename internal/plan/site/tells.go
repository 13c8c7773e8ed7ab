package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// The TTLs that are considered, counted from the site's hop.
const (
	nearest = -4
	offsets = 16
)

// tells learns from traces at which TTLs a moved path shows it, and who then answers.
// The site's own hop always tells, but one router cannot answer for millions of paths.
type tells struct {
	all   []*pattern
	byLeg map[belief.Leg][]*pattern
	// hops are the replies that the patterns share.
	hops []route.Addr
	// joined counts, of all the traces, those that joined each hop.
	joined map[route.Addr]int
	traces int
	// latest is the time of the last.
	latest route.Time
	// seen and differ count the patterns by offset, and shifted those whose reply is another hop of the old route.
	seen, differ, shifted [offsets]int
}

// pattern is one trace's reply at each offset.
type pattern [offsets]tell

type tell struct {
	kind tellKind
	// shift is how much farther along the old route the hop that answers was.
	shift int8
	// hop indexes tells.hops.
	hop uint16
}

type tellKind uint8

const (
	// untold offsets are those at which either route is silent.
	untold tellKind = iota
	same
	shifted
	replaced
)

const (
	// enoughLessons of a site are shared, and beyond that two for each leg, up to mostLessons.
	enoughLessons = 64
	mostLessons   = 600
	// fewLessons are enough to open other TTLs to the samples.
	fewLessons = 8
)

func (t *tells) wants(leg belief.Leg) bool {
	return len(t.all) < enoughLessons || len(t.byLeg[leg]) < 2 && len(t.all) < mostLessons
}

func (t *tells) learn(leg belief.Leg, c *cause.Change, ttl int) {
	if len(t.all) >= 2*mostLessons {
		return
	}
	pat := new(pattern)
	for k := range offsets {
		at := ttl + nearest + k
		was, is := c.Old.Expect(at), c.New.Expect(at)
		if at < 1 || at > len(c.Old.Hops) || !was.Answers() || !is.Answers() {
			continue
		}
		switch t.seen[k]++; {
		case was == is:
			pat[k].kind = same
			continue
		case c.Old.Crosses(is):
			pat[k] = tell{kind: shifted, shift: int8(slices.Index(c.Old.Hops, is) + 1 - at)}
			t.shifted[k]++
		default:
			if !slices.Contains(t.hops, is) {
				t.hops = append(t.hops, is)
			}
			pat[k] = tell{kind: replaced, hop: uint16(slices.Index(t.hops, is))}
		}
		t.differ[k]++
	}
	t.all, t.byLeg[leg] = append(t.all, pat), append(t.byLeg[leg], pat)
}

// onLeg counts a leg's patterns at an offset.
func (t *tells) onLeg(patterns []*pattern, k int) (seen, differ int) {
	for _, pat := range patterns[:min(len(patterns), 8)] {
		if pat[k].kind != untold {
			if seen++; pat[k].kind != same {
				differ++
			}
		}
	}
	return seen, differ
}

// sure reports whether a path that is unchanged at an offset can be taken to have stayed.
func (t *tells) sure(patterns []*pattern, k int) bool {
	seen, differ := t.onLeg(patterns, k)
	return t.seen[k] >= fewLessons && t.differ[k] == t.seen[k] || seen >= 2 && differ == seen && 4*t.differ[k] >= 3*t.seen[k]
}

// likely reports whether a moved path is likely to show it at an offset.
func (t *tells) likely(patterns []*pattern, k int) bool {
	if seen, differ := t.onLeg(patterns, k); seen > 0 {
		return differ == seen
	}
	return t.seen[k] >= 3 && 4*t.differ[k] >= 3*t.seen[k]
}

// responder returns who is likely to answer a moved path at a TTL, which is at offset k.
func (t *tells) responder(pat *pattern, r route.Route, ttl, k int) route.Addr {
	switch {
	case pat == nil:
	case pat[k].kind == shifted:
		return r.At(ttl + int(pat[k].shift))
	case pat[k].kind == same:
		return r.At(ttl)
	case pat[k].kind == replaced:
		return t.hops[pat[k].hop]
	}
	return route.Silent
}
