package chart

import "changewatch.dev/changewatch/internal/route"

// fans holds, for each place and goal, the hops that have come next. It is a hash table in which the ways of one fan lie
// side by side, since a walk reads some twenty fans for each probe and would else spend its time waiting for memory.
type fans struct {
	slots []way
	used  int
}

// way is a slot, which is free if it leads to no hop.
type way struct {
	fan   key
	to    hopID
	count uint8
	// era is its hop's when it was counted.
	era    uint8
	border bool
}

// fan sums up some ways.
type fan struct {
	key
	total, kinds int
	// only is the next hop, if there is one kind.
	only hopID
	// border says that some next hop lies in another AS.
	border bool
}

// memory is the total at which a fan's counts are halved, so that a way which is no longer taken drops out.
const memory = 128

// ways yields those of a fan, whatever their counts.
func (fs *fans) ways(k key) func(func(*way) bool) {
	return func(yield func(*way) bool) {
		for i := k; fs.slot(i).to != unknown; i++ {
			if w := fs.slot(i); w.fan == k && !yield(w) {
				return
			}
		}
	}
}

func (fs *fans) slot(i key) *way { return &fs.slots[i&key(len(fs.slots)-1)] }

func (fs *fans) insert(w way) {
	if old := fs.slots; 2*fs.used >= len(old) {
		*fs = fans{slots: make([]way, 2*len(old))}
		for _, kept := range old {
			if kept.count > 0 {
				fs.insert(kept)
			}
		}
	}
	i := w.fan
	for fs.slot(i).to != unknown {
		i++
	}
	*fs.slot(i), fs.used = w, fs.used+1
}

// Forget empties every fan that leads to a hop. Traffic has left it, so what they counted no longer holds.
func (c *Chart) Forget(vp route.VP, addr route.Addr) {
	if id, ok := c.ids[keyOfHop(keyOfVP(vp), addr)]; ok {
		c.hops[id].era++
	}
}

func (c *Chart) fanAt(k key) fan {
	f := fan{key: k}
	for w := range c.ways(k) {
		switch {
		case w.count == 0:
		case w.era != c.hops[w.to].era:
			return fan{key: k}
		default:
			f.total, f.kinds, f.only, f.border = f.total+int(w.count), f.kinds+1, w.to, f.border || w.border
		}
	}
	return f
}

func (c *Chart) has(f fan, to hopID) bool {
	for w := range c.ways(f.key) {
		if w.to == to {
			return f.total > 0 && w.count > 0
		}
	}
	return false
}

// count adds a hop to a fan.
func (c *Chart) count(f fan, to hopID, border bool) {
	known := false
	for w := range c.ways(f.key) {
		if f.total == 0 {
			w.count = 0
		} else if f.total >= memory {
			w.count /= 2
		}
		if w.to == to {
			w.count, w.era, w.border, known = w.count+1, c.hops[to].era, border, true
		}
	}
	if !known {
		c.insert(way{f.key, to, 1, c.hops[to].era, border})
	}
}

// onward returns the fan that best says what follows a place, and what kind of grounds that is.
func (c *Chart) onward(near, far key) (fan, grounds) {
	wide := c.fanAt(near)
	if !wide.border {
		return wide, c.groundsOf(wide, false)
	}
	// At a border the wide fan counts goals. If they all begin alike, so may a new one.
	own := c.fanAt(far)
	g, borrowed := c.groundsOf(own, false), c.groundsOf(wide, true)
	if wide.kinds == 1 && (own.total == 0 || c.odds.ofNewWay(borrowed) < c.odds.ofNewWay(g)) {
		return wide, borrowed
	}
	return own, g
}
