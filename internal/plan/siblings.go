package plan

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// askSiblings probes the paths likeliest to share a change: the nearest in the tree, the same destination
// from other vantage points, and any others through the hop. A second round asks more of each.
func (p *Planner) askSiblings(t *trial, hop route.Addr) {
	ch := t.changes[0]
	each := 1 + 2*t.rounds
	t.rounds++
	var book detour.Book
	if d, ok := detour.Of(ch.old, ch.new); ok {
		book.Add(d)
	}
	askSome := func(n, tries int, drawn bool, nth func(i int) path) {
		for i := 0; i < tries && n > 0; i++ {
			if p.askSibling(t, &book, hop, nth(i), drawn) {
				n--
			}
		}
	}
	tree := ch.v.tree
	if pos, ok := tree.Pos(ch.key.Dest); ok {
		askSome(each, min(int(pos), 4*each), false, func(i int) path { return path{ch.v, tree.Dest(pos - routeset.Pos(i) - 1)} })
		askSome(each, min(tree.Paths()-int(pos)-1, 4*each), false, func(i int) path { return path{ch.v, tree.Dest(pos + routeset.Pos(i) + 1)} })
		if foreign := p.foreignNeighbours(tree, pos); t.rounds > 1 || len(t.asked) == 0 {
			askSome(2*each, len(foreign), false, func(i int) path { return path{ch.v, foreign[i]} })
		}
	}
	overlay := ch.v.Routes.ThroughOverlay(hop)
	askSome(each, min(len(overlay), 8*each), len(overlay) > 8*each, func(i int) path {
		return path{ch.v, overlay[(i+int(ch.key.At))%len(overlay)]}
	})
	if nodes := tree.Find(hop); len(nodes) > 0 {
		askSome(each+t.rounds-1, 4*each, true, func(int) path {
			lo, hi := tree.Span(nodes[p.rng.IntN(len(nodes))])
			return path{ch.v, tree.Dest(lo + routeset.Pos(p.rng.IntN(int(hi-lo))))}
		})
	}
	if first := p.rng.IntN(len(p.vantages)); !hop.Local() {
		askSome(each+1, len(p.vantages), false, func(i int) path { return path{p.vantages[(first+i)%len(p.vantages)], ch.key.Dest} })
	}
}

// foreignNeighbours returns paths to other origin ASes, at growing distances in the tree.
func (p *Planner) foreignNeighbours(t *routeset.Tree, pos routeset.Pos) (dests []routeset.Dest) {
	seen := []route.ASN{p.origins.asOf(t.Dest(pos))}
	for step := 1; step < t.Paths() && len(dests) < 12; step += 1 + step/2 {
		for _, at := range []int{int(pos) - step, int(pos) + step} {
			if at < 0 || at >= t.Paths() {
				continue
			}
			if d := t.Dest(routeset.Pos(at)); !slices.Contains(seen, p.origins.asOf(d)) {
				dests, seen = append(dests, d), append(seen, p.origins.asOf(d))
			}
		}
	}
	return dests
}

func (p *Planner) askSibling(t *trial, book *detour.Book, hop route.Addr, sibling path, drawn bool) bool {
	ch, v, d := t.changes[0], sibling.v, sibling.dest
	r, ok := v.Routes.Route(d, nil)
	if !ok || p.state.Now().Sub(v.asked) > time.Second || v.busy[d] > 0 || !r.Crosses(hop) || sibling == (path{ch.v, ch.key.Dest}) || p.outdated(v, d) || slices.Contains(t.asked, sibling) {
		return false
	}
	t.asked = append(t.asked, sibling)
	ttl := uint8(slices.Index(r.Hops, hop) + 1)
	guess := book.Guess(r, 0, route.Silent)
	if zones := route.Diff(r, guess.Route); guess.Found && len(zones) > 0 {
		ttl = cmp.Or(tellingTTL(r, guess.Route, zones[0]), ttl)
	}
	ttls := [3]uint8{ttl, ttl, ttl}
	if t.dark() {
		if ttls = p.behind(r, int(ttl)-1, 0); ttls[0] == 0 {
			return false
		}
	}
	t.ask(v, d, ttls, route.Silent, func(f *shard.Finding) {
		if f == nil {
			return
		}
		reply := f.Result.Hop
		hit := 0
		if f.Verdict == shard.Mismatch && ch.new.Crosses(reply) || !reply.Answers() && ch.new.Stop == route.Dark {
			hit = 1
		}
		if f.Verdict == shard.Confirmed {
			t.stayed++
		}
		t.moved += hit
		if hit > 0 && reply.Answers() && len(t.witnesses) < maxWitnesses {
			t.witnesses = append(t.witnesses, witness{sibling, f.Result.TTL, r.Expect(int(f.Result.TTL))})
		}
		// Behind a balancer half the siblings seem to have moved, so they show steadiness only if all do.
		if t.split = t.split || hit == 0 && reply.Answers(); t.split {
			t.steady = min(t.steady, len(t.repeats))
		} else if f.Result.Unanswered == 0 {
			t.steady += hit
		}
		if hit > 0 || reply.Answers() {
			t.count(p, d, hit > 0)
		}
		if drawn && (hit > 0 || reply.Answers()) {
			t.drawn, t.drawnMoved = t.drawn+1, t.drawnMoved+hit
		}
	})
	return true
}

const (
	maxWitnesses   = 3
	witnessRepeats = 4
)

// witness is a sibling that seemed to have moved, with the TTL that showed it and the hop it had there.
type witness struct {
	path
	ttl uint8
	old route.Addr
}

// crossExamine probes the siblings that seemed to have moved again. The path on trial may be steady, and merely
// stale, while they cross a balancer that now and then sends them its way.
func (t *trial) crossExamine() {
	t.examined = true
	for _, w := range t.witnesses {
		for range witnessRepeats {
			t.check(w.v, w.dest, w.ttl, func(f *shard.Finding) { t.recanted = t.recanted || f.Result.Hop == w.old })
		}
	}
}
