package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// lesson is a trace as the model takes it. Its routes are links by TTL, with none for a silent hop,
// until connect makes them the links between its routers.
type lesson struct {
	old, next []linkID
	stop      route.Stop
	code      uint8
	// twice says that the last router answered its own TTL and refused the next. That second reply is left out of next.
	twice bool
	// turn is the TTL after which the new route first leaves the old one.
	turn int
	// again is the TTL of a new hop that came straight after another router before, or 0. That is how a router shows
	// that answers from one address whatever the link, so this hop's neighbours need not be one router.
	again int
	// sameEnd says that both routes end at the last router before a destination that does not answer.
	sameEnd bool
}

// read numbers a detour's hops, adding a link for each new one.
func (b *builder) read(d *Detour) lesson {
	b.old, b.next = d.routes(b.old, b.next)
	old, next, s := b.old, b.next, b.scopeOf(d.VP)
	l := lesson{stop: d.Stop, code: d.Code, sameEnd: len(d.After) == 0 && !d.Stop.Broken()}
	hops := next.Hops
	if n := len(hops); d.Stop == route.Unreachable && n > 1 && hops[n-1] == hops[n-2] {
		hops, l.twice = hops[:n-1], true
	}
	from := len(b.named)
	b.named = append(b.named, b.name(s, route.Silent))
	for _, hop := range old.Hops {
		b.named = append(b.named, b.nameHop(s, hop))
	}
	l.old, from = b.named[from:], len(b.named)
	b.named = append(b.named, l.old[0])
	for i, hop := range hops {
		// Most hops are the old route's, counting from one end or the other.
		var id linkID
		switch back := i + len(old.Hops) - len(next.Hops); {
		case i < len(d.Before) && i < len(old.Hops):
			id = l.old[i+1]
		case back >= 0 && old.Hops[back] == hop:
			id = l.old[back+1]
		default:
			id = b.nameHop(s, hop)
		}
		if b.named = append(b.named, id); id != none && i < len(d.Networks) {
			b.links[id].network = d.Networks[i]
		}
	}
	l.next = b.named[from:]
	for _, z := range slices.Backward(route.Diff(old, next)) {
		l.turn = z.NewAt
		if len(z.Old) == 0 && l.again == 0 {
			l.again = z.NewAt + len(z.New) + 1
		}
	}
	return l
}

func (b *builder) nameHop(s scope, hop route.Addr) linkID {
	if !hop.Answers() {
		return none
	}
	if l := b.find(hop); l != none {
		return l
	}
	return b.name(s, hop)
}

func (b *builder) name(s scope, hop route.Addr) linkID {
	l := linkID(b.numbers.Add(s.key(hop)))
	if int(l) == len(b.links) {
		b.links = append(b.links, link{hop: hop, span: 1})
	}
	return l
}

// dropFlukes leaves out the traces that went dark or looped where most got through.
// Routers run out of replies, and take a while to agree.
func dropFlukes(lessons []lesson, links int) []lesson {
	weak := func(l *lesson) bool { return l.stop == route.Dark || l.stop == route.Loop }
	// By link: how many more traces that crossed it before got through than did not.
	through := make([]int32, links)
	// One or two may be flukes wherever they are, unless that is what the event mostly does.
	surplus, weaker := int32(-2), 0
	for i := range lessons {
		l := &lessons[i]
		if weak(l) {
			weaker++
		}
		for _, id := range l.old {
			if id != none && weak(l) {
				through[id]--
			} else if id != none {
				through[id]++
			}
		}
	}
	if 2*weaker >= len(lessons) {
		surplus = 1
	}
	return slices.DeleteFunc(lessons, func(l lesson) bool {
		if !weak(&l) {
			return false
		}
		from := min(l.turn, len(l.old)-1)
		lost := slices.IndexFunc(l.old[from+1:], func(id linkID) bool { return id != none })
		return lost >= 0 && through[l.old[from+1+lost]] >= surplus
	})
}
