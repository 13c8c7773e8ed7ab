package model

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/route"
)

// Pool adds up the shards' sums into suspects and switches. It holds nothing that they cannot send again.
type Pool struct {
	board *Board
	links map[Link]*filed
	// due holds the links whose sums have changed, with true if their rows have.
	due map[Link]bool
	// heard says of each shard whether it has sent a whole report.
	heard []bool
	owed  []Owed
	// All links are due when one of these changes.
	unheard int
	horizon route.Time
	stale   float64
	drafts  map[Link]*draft
}

// NewPool returns a pool that goes on from a board. All its news must be applied to that before it decides again.
func NewPool(shards int, board *Board) *Pool {
	return &Pool{owed: make([]Owed, shards), board: board, drafts: map[Link]*draft{}, links: map[Link]*filed{}, due: map[Link]bool{}, heard: make([]bool, shards)}
}

// Take files a report. It refuses one that builds on reports which it has not had, and the next must then be whole.
func (p *Pool) Take(r Report) (taken bool) {
	if !r.Whole && !p.heard[r.Shard] {
		return false
	}
	if r.Whole && p.heard[r.Shard] {
		for l, f := range p.links {
			p.due[l] = f.drop(func(s filedSum) bool { return s.shard == r.Shard }) || p.due[l]
		}
	}
	if p.heard[r.Shard] = true; r.Owed != nil {
		p.owed[r.Shard], p.stale = *r.Owed, 0
	}
	for _, s := range r.Sums {
		if p.links[s.Link] == nil {
			p.links[s.Link] = &filed{}
		}
		p.due[s.Link] = p.links[s.Link].put(r.Shard, s) || p.due[s.Link]
	}
	return true
}

// Stale returns the chance that an import is wrong about a hop. It is a power of two, so it seldom changes.
func (p *Pool) Stale() float64 {
	wrong, all := 10.0, 1000.0
	if f := p.links[Link{}]; f != nil {
		for _, s := range f.sums {
			wrong, all = wrong+float64(s.all[Differs]), all+float64(s.all[Differs])+float64(s.all[Stayed])
		}
	}
	return math.Exp2(math.Ceil(math.Log2(wrong / all)))
}

// Decide works out again the links whose sums have changed, and returns those that then differ from the board.
// The time only says which facts are old enough to forget.
func (p *Pool) Decide(now route.Time) (n News) {
	if horizon := now - Memory - (now-Memory)%forgetEvery; horizon > p.board.horizon {
		n.Horizon = horizon
	}
	p.review()
	for _, l := range slices.SortedFunc(maps.Keys(p.due), Link.Compare) {
		f := cmp.Or(p.links[l], &filed{})
		if len(f.sums) == 0 {
			delete(p.links, l)
		}
		past := p.past(l)
		if p.due[l] {
			p.redraft(l, p.hold(l, f, fit(past, f, p.stale)))
		}
		switch is, was := suspect(l, f.sums, past.When), p.board.suspectAt(l); {
		case p.unheard > 0 && (is == nil || p.drafts[l] != nil && p.drafts[l].held):
		case is == nil && was != nil:
			n.Cleared = append(n.Cleared, l)
		case !reflect.DeepEqual(is, was):
			n.Suspects = append(n.Suspects, is)
		}
	}
	p.gather(&n)
	p.due = map[Link]bool{}
	return n
}

// review makes every link due if something has changed on which all depend.
func (p *Pool) review() {
	forgets, unheard := p.horizon != p.board.horizon, 0
	if p.horizon = p.board.horizon; forgets {
		for _, f := range p.links {
			f.drop(func(s filedSum) bool { return s.second < p.horizon })
		}
	}
	for _, heard := range p.heard {
		unheard += one(!heard)
	}
	if stale := p.Stale(); forgets || stale != p.stale || unheard != p.unheard {
		p.stale, p.unheard = stale, unheard
		for l := range p.links {
			p.due[l] = true
		}
		logged := p.board.All()
		for _, s := range logged.Suspects {
			p.due[s.Link] = true
		}
		for _, sw := range logged.Switches {
			p.due[sw.Link] = true
		}
	}
	delete(p.due, Link{})
}

// past returns what lasts of a link's switch from before the oldest facts. Nothing does if it was off then,
// or once every shard has said that none of its paths needs the switch any more.
func (p *Pool) past(l Link) Switch {
	sw := p.board.wiredAt(l)
	needed := func(o Owed) bool { return o.Horizon != p.horizon || slices.Contains(o.Links, l) }
	if sw == nil || sw.When.across(p.horizon) == nil || !slices.ContainsFunc(p.owed, needed) {
		return Switch{Link: l}
	}
	old := sort.Search(len(sw.Moves), func(i int) bool { return sw.Moves[i].At >= p.horizon })
	return Switch{Link: l, When: sw.When.across(p.horizon), Moves: sw.Moves[:old]}
}

// hold keeps the board's switch in place of a draft, while a new pool lacks most shards or most of the switch's moves.
func (p *Pool) hold(l Link, f *filed, d *draft) *draft {
	if was := p.board.wiredAt(l); was != nil && p.unheard > 0 && (d == nil || 2*p.unheard >= len(p.heard) || 2*len(d.Moves) < len(was.Moves)) {
		d = fit(*was.Switch, f, p.stale)
		d.Moves, d.held = was.Moves, true
	}
	return d
}
