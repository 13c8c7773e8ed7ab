package site

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Where routers are the limit, all of a shard's vantage points want the same few replies, and each try reads a route.

// patience holds a lane's refusals to a few for each probe that it sends. Without any it tries once a call, and then ever more seldom.
// The zero value has all the tries that it may save up.
type patience struct {
	// spent counts the refusals that no probe has paid for.
	spent int
	// tried is the time of the last call in which it did, and wait how long after that it tries again if all is spent.
	tried route.Time
	wait  time.Duration
}

// temper is how much patience a kind of lane has.
type temper struct {
	// each refusals are paid for by one probe, and most can be saved up.
	each, most int
	longest    time.Duration
}

var (
	// Samples decide when an event is found. The other work only has to keep the routers busy.
	pressingSamples = temper{each: 4, most: 24, longest: 150 * time.Millisecond}
	otherSamples    = temper{each: 3, most: 12, longest: 600 * time.Millisecond}
	routineWork     = temper{each: 2, most: 12, longest: 1200 * time.Millisecond}
)

func (p *patience) allows(now route.Time, t temper) bool {
	return p.spent < t.most || now > p.tried.Add(min(p.wait, t.longest))
}

// note takes in whether a try was sent.
func (p *patience) note(now route.Time, t temper, sent bool) {
	const shortest = 75 * time.Millisecond
	if sent {
		p.spent, p.wait = max(min(p.spent, t.most)-t.each, 0), 0
	} else if p.spent++; p.spent > t.most {
		p.spent, p.wait = t.most, min(max(2*p.wait, shortest), t.longest)
	}
	p.tried = now
}
