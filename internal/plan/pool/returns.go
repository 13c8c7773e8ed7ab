package pool

import (
	"cmp"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// returns holds the latest probes of an event's moved paths. Each shard sends them in proportion to its paths.
type returns struct {
	looks []look
	// back and all count every look that there has been.
	back, all int
	// lastBack has, by shard, what all came to with its latest look that found a path back.
	lastBack map[int]int
	// mostlyBack has when each shard's latest looks came, if they found three in four back.
	mostlyBack map[int]route.Time
	// ebbed is since when most have been back.
	ebbed route.Time
	spell spell
	// run counts the latest looks that all found their paths back, and ran is the time of the first.
	run int
	ran route.Time
	// unproved is since when in this spell the event has waited only for proof of its repair.
	unproved route.Time
}

// spell is the latest time in which paths kept being found back.
type spell struct {
	from, to    route.Time
	looks, back int
	// broad says that a third were at once, which is more than a balancer or a wrong inference brings back.
	broad bool
}

type look struct {
	at   route.Time
	back bool
}

const (
	// enough looks, with one away at most, would be a one in six chance if a tenth of the paths were still away.
	enough = 30
	// lookLife is how long a look speaks for the present.
	lookLife = 8 * time.Second
	// lull is how long most paths must have been back before the rest are taken to have moved for other reasons.
	lull = 12 * time.Second
)

func (r *returns) add(now route.Time, shard, back, away int) {
	if back > 0 && !r.stirring(now) {
		r.spell, r.unproved = spell{from: now}, 0
	}
	if r.run == 0 {
		r.ran = now
	}
	if r.run += back; away > 0 {
		r.run = 0
	}
	if r.lastBack == nil {
		r.lastBack, r.mostlyBack = map[int]int{}, map[int]route.Time{}
	}
	if back > 0 {
		r.lastBack[shard] = r.all + back
	}
	if back < 3*away {
		delete(r.mostlyBack, shard)
	} else if back > 0 {
		r.mostlyBack[shard] = now
	}
	r.back, r.all, r.spell.looks = r.back+back, r.all+back+away, r.spell.looks+back+away
	r.spell.back += back
	for i := range back + away {
		r.looks = append(r.looks, look{now, i < back})
	}
	r.looks = r.looks[max(len(r.looks)-enough, 0):]
	if back > 0 {
		back, all := r.count(now)
		r.spell.to, r.spell.broad = now, r.spell.broad || all >= enough/3 && 3*back >= all
	}
}

// fellBack reports whether many paths had returned for a good while, until after a time, and have all gone again.
func (r *returns) fellBack(now, after route.Time) bool {
	_, all := r.count(now)
	return r.spell.broad && r.spell.to.Sub(r.spell.from) >= lull && r.spell.to > after && all >= enough/3 && !r.stirring(now)
}

func (r *returns) count(now route.Time) (back, all int) {
	for _, l := range r.looks {
		if now.Sub(l.at) <= lookLife {
			if all++; l.back {
				back++
			}
		}
	}
	return back, all
}

// stirring reports whether an undo may be under way, so that the shards should look harder.
func (r *returns) stirring(now route.Time) bool {
	if now.Sub(r.spell.to) > lookLife { // every shard's call asks this of every event
		return false
	}
	back, all := r.count(now)
	return back > 0 && 10*back >= all
}

// refuted reports whether nearly all are in place, which is enough to drop an event that has not been shown.
func (r *returns) refuted(now route.Time) bool {
	back, all := r.count(now)
	return back >= 4 && 8*back >= 7*all
}

// backFor returns how long most paths have been back, if they are.
func (r *returns) backFor(now route.Time) time.Duration { return now.Sub(cmp.Or(r.ebbed, r.ran)) }

// unopposed reports whether every look has long found its path back. There are few if other events have taken most paths elsewhere.
func (r *returns) unopposed(now route.Time) bool {
	return r.run >= enough/2 && now.Sub(r.ran) >= lull && r.stirring(now)
}

// over reports whether the paths have returned, as seen by shards that hold most of them.
// A link that had failed answers only once it is back. Other hops may come into use again as some later event's detour,
// so that is given time to claim the paths.
func (r *returns) over(now route.Time, paths []int, failed bool) bool {
	back, all := r.count(now)
	if all < enough/3 || 4*back < 3*all {
		r.ebbed = 0
		return false
	}
	if r.ebbed == 0 {
		r.ebbed = now
	}
	// It takes about two looks for each shard to hear from all.
	heard, lately := 0, max(enough, enough*len(paths)/16)
	for shard, last := range r.lastBack {
		// Slow planners bring many looks at once, so the latest may always be those of a few shards.
		at, mostly := r.mostlyBack[shard]
		if r.all-last < lately || mostly && now.Sub(at) <= lookLife && now.Sub(r.ebbed) >= lull {
			heard += paths[shard]
		}
	}
	return 2*heard >= sum(paths) && (back >= enough-1 && (failed || now.Sub(r.ebbed) >= claimTime) || now.Sub(r.ebbed) >= lull)
}
