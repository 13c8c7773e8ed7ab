package cause

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

const mostSuspects = 5

// blame is a mark with how well it explains a cause.
type blame struct {
	Mark
	// share is the part of the moved paths that have the mark.
	share, score float64
	before       route.Addr
}

// blames ranks the marks. A hop that every path has left looks like a failure, and one that no route had like a new link.
func (c Cause) blames() (all []*blame) {
	byMark, total := map[Mark]*blame{}, float64(max(c.Moved(), 1))
	for _, p := range c {
		marks := p.order
		if own := (Mark{Hop: p.Cell.Hop}); p.Cell.Past && p.Dark {
			marks = []Mark{own} // what lay beyond a black hole is no suspect
		} else if p.marks[own] == 0 {
			marks = append([]Mark{own}, marks...)
		}
		for _, m := range marks {
			if byMark[m] == nil {
				byMark[m] = &blame{Mark: m, before: p.before[m.Hop]}
				all = append(all, byMark[m])
			}
			share, odds := p.share(m), 1.0
			switch {
			case m == Mark{Hop: p.Cell.Hop} && (p.Empty() || p.Cell.Past):
				share, odds = 1, 3
			case m == Mark{Hop: p.Cell.Hop}:
				share, odds = 1, 1.1
			case m.Joined && p.novel[m] && p.Empty():
				odds = 1.3 // a failure brings spare links into use
			case m.Joined && p.novel[m]:
				odds = 2
			}
			// A hop that was left is the likelier cause, where one that was joined explains no more.
			if m.Joined {
				odds *= 0.95
			}
			byMark[m].share += share * float64(p.Moved) / total
			byMark[m].score += share * odds * float64(p.Moved) / total
		}
	}
	slices.SortStableFunc(all, func(a, b *blame) int { return cmp.Compare(b.score, a.score) })
	return all
}

// Locate returns the addresses at or next to the cause, likeliest first, and what sort of thing it is.
// Hashed says that paths which are alike in every way went different ways.
func (c Cause) Locate(hashed bool, asOf func(route.Addr) route.ASN) (suspects []route.Addr, found event.Cause) {
	var top, border *blame
	blames := c.blames()
	for _, b := range blames {
		switch {
		case b.IsBorder():
			border = cmp.Or(border, b)
		case len(suspects) < mostSuspects:
			top, suspects = cmp.Or(top, b), with(suspects, b.Hop)
		}
	}
	if top == nil {
		return nil, found
	}
	found = event.Cause{Kind: event.LinkCause, Ends: []route.Addr{top.Hop}}
	if top.before.Answers() {
		found.Ends = []route.Addr{top.before, top.Hop}
	}
	main := slices.MaxFunc(c, func(a, b *Place) int { return a.Moved - b.Moved })
	switch {
	case main.Cell.Past && main.Dark:
		found = event.Cause{Kind: event.RouterCause, Ends: []route.Addr{main.Cell.Hop}}
	case !c.Wide() && !main.Empty() || !c.Wide() && main.Cell.Dest.Answers():
		found.Kind = event.OriginCause
		if as := main.Cell.Origin.AS(); as != 0 {
			found.ASes = []route.ASN{as}
		}
	case hashed && !slices.ContainsFunc(c, func(p *Place) bool { return p.Empty() && 2*p.Moved > c.Moved() }):
		found.Kind = event.BalancerCause
	case border != nil && border.share > 0.8 && (border.Joined && main.joinsNovel() && !main.Empty() || !border.Joined && main.on(border.Border)):
		found.Kind, found.ASes = event.BorderCause, border.Border[:]
	case c.fanOut(top.Hop) >= 2:
		found = event.Cause{Kind: event.RouterCause, Ends: []route.Addr{top.Hop}}
	}
	return suspects, found
}

// fanOut counts the other emptied hops whose paths also left a hop that this one's did. Links that fail together
// on the way to one place meet at a router.
func (c Cause) fanOut(hop route.Addr) (n int) {
	i := slices.IndexFunc(c, func(p *Place) bool { return p.Cell.Hop == hop && p.Empty() })
	for _, o := range c {
		if i >= 0 && o != c[i] && o.Empty() && o.Cell.Wide() && slices.ContainsFunc(o.order, func(m Mark) bool {
			return !m.Joined && !m.IsBorder() && o.before[m.Hop] == o.Cell.Hop && c[i].before[m.Hop] == hop
		}) {
			n++
		}
	}
	return n
}
