package target

import (
	"maps"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Effect says where an address must now be added, and where removed. Its labels may have changed too.
type Effect struct {
	Addr        route.Addr
	Add, Remove Scope
}

// change is one call's work on a Book. Only its net effect reaches the shards, so an address that changes hands keeps its routes.
type change struct {
	*Book
	by        Source
	withdraws bool
	where     Scope
	warnings  *Warnings
	effects   []Effect
	places    map[route.Addr]int
}

// Withdraws reports whether a call's removals are no person's order. Shards then spare the paths that no want began.
func Withdraws(by Source, remove []Row) bool { return by != Hand || len(remove) == 0 }

// Change adds and removes a source's rows at some vantage points, or with none at all.
//
// A list or a sync removes only its own rows, and does so first, to make room. A person's removal is an order to stop probing:
// it wins over an addition, and takes the row from whoever gave it.
func (b *Book) Change(by Source, vps []route.VP, add, remove []Row, w *Warnings) []Effect {
	b.calls++
	c := &change{Book: b, by: by, withdraws: Withdraws(by, remove), where: b.scope(vps), warnings: w, places: make(map[route.Addr]int, len(add)+len(remove))}
	if by == Hand {
		c.add(add)
		c.remove(remove)
	} else {
		c.withdraw(remove)
		c.add(add)
	}
	return c.net()
}

// Forget ends all that was said of some vantage points in particular. It returns the addresses whose wants have changed.
func (b *Book) Forget(vps []route.VP) (changed []route.Addr) {
	if vps = slices.DeleteFunc(slices.Clone(vps), func(vp route.VP) bool { return !slices.Contains(b.vps, vp) }); len(vps) == 0 {
		return nil
	}
	gone := b.scope(vps)
	for addr, wants := range b.wants {
		var next Wants
		for _, w := range wants {
			if w.Where = w.Where.without(gone); w.Where.All { // one that comes back starts with the common list
				w.Where = w.Where.with(gone)
			}
			if w.Where != (Scope{}) || w.Unplaced {
				next = append(next, w)
			}
		}
		if !slices.EqualFunc(wants, next, func(a, b Want) bool { return a.Where == b.Where }) {
			b.set(addr, next)
			changed = append(changed, addr)
		}
	}
	return changed
}

func (c *change) note(addr route.Addr, add, remove Scope) {
	i, noted := c.places[addr]
	if !noted {
		i = len(c.effects)
		c.places[addr], c.effects = i, append(c.effects, Effect{Addr: addr})
	}
	c.effects[i].Add, c.effects[i].Remove = c.effects[i].Add.with(add), c.effects[i].Remove.with(remove)
}

// net adds an address only where it is wanted in the end, and removes it only where it is not.
func (c *change) net() []Effect {
	for i, e := range c.effects {
		wanted := c.wants[e.Addr].Where()
		c.effects[i].Add, c.effects[i].Remove = e.Add.without(wanted.others()), e.Remove.without(wanted)
	}
	return c.effects
}

// take ends some wants of an address in a scope, and returns them as they were.
func (c *change) take(addr route.Addr, where Scope, picks func(Want) bool) (taken Wants) {
	var left Wants
	var vacated Scope
	for _, w := range c.wants[addr] {
		if picks(w) {
			taken, vacated = append(taken, w), vacated.with(w.Where.without(where.others()))
		}
	}
	unsure := false
	for _, w := range c.wants[addr] {
		if picks(w) {
			w.Where, w.Unplaced = w.Where.without(where), w.Unplaced && !where.All
		} else if w.Unplaced && (!c.withdraws || !vacated.All) { // any of those vantage points may be its own, and the shards would not spare it
			w.Where, unsure = w.Where.with(vacated), true
		}
		if w.Where != (Scope{}) || w.Unplaced {
			left = append(left, w)
		}
	}
	if len(taken) > 0 {
		if !unsure && slices.ContainsFunc(taken, func(w Want) bool { return w.Unplaced }) {
			vacated = where
		}
		c.set(addr, left)
		c.note(addr, Scope{}, vacated)
	}
	return taken
}

// put records a want, in the place of its earlier version.
func (c *change) put(addr route.Addr, w Want) {
	var next Wants
	asked := w.Where
	if latest, _ := c.wants[addr].Latest(w.By); !asked.All && len(w.Labels) == 0 {
		w.Labels = latest.Labels // a call for some vantage points says nothing of the labels that others go by
	}
	w.Since = c.calls
	for _, old := range c.wants[addr] {
		switch {
		case w.replaces(old, addr) && w.By == Hand:
			w.Since, w.Where, w.Unplaced = old.Since, w.Where.with(old.Where), old.Unplaced && !asked.All
		case w.replaces(old, addr): // it stays away from where a person removed it, and from lists that never had it
			w.Since, w.Where, asked = old.Since, old.Where, Scope{}
		case old.presumed() && asked.All && (w.By == List || w.By == Hand && !old.Recorded):
		default:
			old.Vague = old.Vague && (old.By != Hand || w.By != Hand)
			next = append(next, old)
		}
	}
	c.set(addr, append(next, w))
	c.note(addr, asked, Scope{})
}

// seeker is a prefix that needs a target. If it had to give one up, it brings the wants from there.
type seeker struct {
	prefix netip.Prefix
	wants  Wants
	had    route.Addr
}

func (c *change) add(rows []Row) {
	var seekers []seeker
	for _, r := range rows {
		seekers = append(seekers, c.makeWayFor(r)...)
	}
	for _, r := range rows {
		w := WantOf(c.by, r)
		if w.Where = c.where; r.Fixed() {
			c.join(r.First(), w)
		} else {
			seekers = append(seekers, seeker{prefix: r.Prefix, wants: Wants{w}})
		}
	}
	slices.SortStableFunc(seekers, func(a, b seeker) int { return b.prefix.Bits() - a.prefix.Bits() })
	used := func(addr route.Addr) bool { return c.wants[addr] != nil }
	for _, s := range seekers {
		addr := c.targetOf(s.prefix, Sync)
		if n, _ := c.networks.Get(s.prefix); !n.chosen.Answers() && (!addr.Answers() || c.around(addr) != s.prefix) {
			addr = choose(c.Book, s.prefix, used, c.warnings)
		}
		if !addr.Answers() {
			continue
		}
		for _, w := range s.wants {
			c.join(addr, w)
		}
		if s.had.Answers() && addr != s.had {
			c.warnings.Addf("%v is now probed at %v, since %v is in a more specific prefix.", s.prefix, addr, s.had)
		}
	}
}

// join is put, with a warning if two rows turn out to be one destination and so some labels do not count.
func (c *change) join(addr route.Addr, w Want) {
	before, had := c.wants[addr].Latest(w.By)
	c.put(addr, w)
	if now, _ := c.wants[addr].Latest(w.By); had && w.By == Hand && !w.replaces(before, addr) && len(before.Labels) > 0 && !maps.Equal(before.Labels, now.Labels) {
		owner, _ := c.Owner(addr)
		c.warnings.Addf("%v and %v are one destination, whose labels are now replaced. To track both, add them in one list.", owner, addr)
	}
	if own, _ := c.wants[addr].Latest(Hand); w.By == List {
		for _, name := range slices.Sorted(maps.Keys(own.Labels)) {
			if listed, both := w.Labels[name]; both && listed != own.Labels[name] {
				c.warnings.Addf("%v keeps the label %s that it was given by hand. To use the list's, add it again without.", addr, name)
			}
		}
	}
}

// makeWayFor displaces the chosen targets that a row takes, or that lie within it though their own prefixes are wider.
func (c *change) makeWayFor(r Row) (displaced []seeker) {
	if r.Bare {
		return nil
	}
	var inTheWay []seeker
	for wider, n := range c.networks.Supernets(r.Prefix.Masked()) {
		if n.chosen.Answers() && wider.Bits() < r.Prefix.Bits() && r.Prefix.Contains(n.chosen.IP()) {
			inTheWay = append(inTheWay, seeker{prefix: wider, had: n.chosen})
		}
	}
	for _, w := range c.wants[r.First()] {
		if w.Chosen && r.Fixed() && c.by != Sync && (int(w.Bits) > r.Prefix.Bits() || int(w.Bits) == r.Prefix.Bits() && w.By == c.by) {
			inTheWay = append(inTheWay, seeker{prefix: w.Prefix(r.First()), had: r.First()})
		}
	}
	for _, s := range inTheWay {
		moves := func(w Want) bool { return w.Chosen && int(w.Bits) == s.prefix.Bits() }
		if slices.ContainsFunc(c.wants[s.had], func(w Want) bool { return moves(w) && w.Unplaced }) {
			c.warnings.Addf("%v is probed at %v, which is in %v: remove the first and add it again to move it.", s.prefix, s.had, r)
		} else if s.wants = c.take(s.had, everywhere, moves); len(s.wants) > 0 {
			displaced = append(displaced, s)
		}
	}
	return displaced
}

// withdraw ends the wants that a list or a sync had for just these rows.
func (c *change) withdraw(rows []Row) {
	for _, r := range rows {
		addr, own := r.First(), WantOf(c.by, r)
		if c.by == List {
			c.tellOfOld(r, addr, c.take(addr, c.where, Want.presumed))
		}
		if own.Chosen {
			addr = c.targetOf(r.Prefix)
		}
		c.tellOfOld(r, addr, c.take(addr, c.where, func(w Want) bool { return w.By == own.By && w.Bits == own.Bits && w.Chosen == own.Chosen }))
	}
}

// tellOfOld names a row that leaves the list, if it is from before any record of who wanted it.
func (c *change) tellOfOld(r Row, addr route.Addr, taken Wants) {
	if c.by == List && c.wants[addr] == nil && slices.ContainsFunc(taken, func(w Want) bool { return w.Since == 0 }) {
		c.warnings.Addf("%v has left the list, and is removed. If you had also added it by hand, before release 0.4.0 recorded that, add it again.", r)
	}
}

// remove does a person's removals, and tells of all that is not as they may expect.
func (c *change) remove(rows []Row) {
	type leftover struct {
		row  Row
		addr route.Addr
	}
	var leftovers []leftover
	for _, r := range rows {
		n, listed := c.networks.Get(r.Prefix)
		addrs, picks := []route.Addr{r.First()}, func(Want) bool { return true }
		switch owner, claimed := c.Owner(r.First()); {
		case r.Fixed():
		case listed:
			addrs, picks = slices.SortedFunc(slices.Values(n.all), route.Addr.Compare), func(w Want) bool { return int(w.Bits) == r.Prefix.Bits() }
		case claimed:
			c.warnings.Addf("%v is not listed. %v stays, since it is probed for %v.", r, r.First(), owner)
			continue
		default:
			picks = func(w Want) bool { return w.Vague }
		}
		for _, addr := range addrs {
			if _, touched := c.places[addr]; c.wants[addr] == nil && !touched {
				c.warnings.Addf("%v is not listed. Any imported paths to %v are removed.", r, addr)
			}
			others := slices.ContainsFunc(c.wants[addr], func(w Want) bool { return !picks(w) })
			if c.tellOf(r, addr, c.take(addr, c.where, picks)); others {
				leftovers = append(leftovers, leftover{r, addr})
			} else {
				c.note(addr, Scope{}, c.where) // shards track what was imported, too
			}
		}
	}
	for _, l := range leftovers {
		if c.wants[l.addr] != nil {
			c.warnings.Addf("%v stays, since it was added apart from %v. To stop probing it, remove the address.", l.addr, l.row)
		}
	}
}

func (c *change) tellOf(r Row, addr route.Addr, taken Wants) {
	for _, w := range taken {
		switch {
		case w.Vague && !r.Fixed():
			c.warnings.Addf("%v was listed as an address, and is removed as the target of %v. Add it again to keep it.", addr, r)
		case w.By == List && (w.Recorded || !w.Vague) && c.where.All:
			c.warnings.Addf("%v is in the configured list, and comes back when that is next changed.", r)
		case w.By == Sync && c.where.All:
			c.warnings.Addf("%v came from BGP, and the next sync brings it back. To keep it out, exclude it.", r)
		case w.Chosen && r.Fixed() && len(taken) > 1:
			c.warnings.Addf("%v is removed too, since %v was its target.", w.Prefix(addr), addr)
		}
	}
}
