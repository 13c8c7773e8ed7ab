// Package clock is one server's reading of the cluster clock. That never steps back, so a step ahead takes long to lose,
// while lagging is put right by the next step. So it follows the logs, and beyond them only times that several wall clocks have reached.
package clock

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// heardFor is how long another server's reading counts.
	heardFor = 5 * time.Second
	// loneWait is how long a server with no peers waits for a caller to tell the time, before it takes its own word.
	loneWait = 10 * time.Second
	// wrongBy is how far a wall clock may be from the cluster's without a warning.
	wrongBy = 10 * time.Second
	// slowBeyond is how far the cluster's may be ahead of the wall clock at its full rate.
	slowBeyond = time.Second
)

// offset is how far a wall clock is ahead of this server's monotonic clock.
type offset = time.Duration

type reading struct {
	offset offset
	at     lease.Mono
}

// Clock is safe for concurrent use.
type Clock struct {
	mono    func() lease.Mono
	wall    func() time.Time
	log     *slog.Logger
	cluster *lease.Clock
	// set means that cluster has been given a time. Until then the earliest wall clock heard of stands in.
	set, lone atomic.Bool

	mu sync.Mutex
	// own is never above first, the offset at the start, since one bad time source can set all wall clocks ahead at once.
	// A wall clock that is set back takes first with it, as far as the cluster's: that much was wrong, or was never believed.
	own, first offset
	// peak is the most that the cluster's has been, so that what it loses while wall clocks are wrongly behind is made up again.
	peak   offset
	others map[roster.ID]reading
	// called means that a caller has told the time, and waited that a lone server has given up on one.
	called, waited bool
	// unproven means that this server has yet to lead, so it may only seem to be alone. Meanwhile agreed holds what its callers confirmed.
	unproven bool
	agreed   []offset
	wrong    bool
	leaps    leaps
}

// New returns a Clock that has seen no log and heard nobody.
func New(mono func() lease.Mono, wall func() time.Time, log *slog.Logger) *Clock {
	c := &Clock{mono: mono, wall: wall, log: log, cluster: lease.NewClock(0, 0), others: map[roster.ID]reading{}}
	c.leaps.callers, c.leaps.relayed = map[string]offset{}, map[roster.ID]offset{}
	c.first = c.read(route.TimeOf(wall())).offset
	c.own = c.first
	return c
}

// read dates a reading on its arrival, so a slow message can only make a clock seem behind.
func (c *Clock) read(wall route.Time) reading {
	now := c.mono()
	return reading{wall.Sub(0) - now, now}
}

func timeAt(now lease.Mono, o offset) route.Time { return route.Time(0).Add(now + o) }

// Now returns the cluster's time at a reading of the monotonic clock.
func (c *Clock) Now(now lease.Mono) route.Time {
	if c.set.Load() {
		return c.cluster.Now(now)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return timeAt(now, slices.Min(append(c.offsets(func(roster.ID) bool { return true }), c.own)))
}

// Set reports whether a log or a second clock stands behind Now. Until then it is a guess, which nothing should store unasked.
func (c *Clock) Set() bool { return c.set.Load() }

// Reached returns the cluster's time for another member to Witness, or zero while it is a guess.
func (c *Clock) Reached() route.Time {
	if !c.set.Load() {
		return 0
	}
	return c.cluster.Now(c.mono())
}

// Witness makes sure that the clock has reached t, the time of a committed entry or of another member, or zero.
func (c *Clock) Witness(t route.Time) {
	if t != 0 {
		c.cluster.Witness(c.mono(), t)
		c.set.Store(true)
		c.leaps.witnessed.Store(true)
		c.LogRead()
	}
}

func (c *Clock) believe(o offset) {
	now := c.mono()
	c.cluster.Witness(now, timeAt(now, o))
	c.set.Store(true)
}

// offsets returns the recent ones of some other servers.
func (c *Clock) offsets(of func(roster.ID) bool) (offsets []offset) {
	now := c.mono()
	for id, r := range c.others {
		if now-r.at < heardFor && of(id) {
			offsets = append(offsets, r.offset)
		}
	}
	return offsets
}

// Wall returns this server's wall clock, less any jump ahead since it started.
func (c *Clock) Wall() route.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return timeAt(c.mono(), c.own)
}

// Hear takes another server's Wall, and steps to the latest time that most of the members, and at least two, have reached.
func (c *Clock) Hear(from, self roster.ID, wall route.Time, members []roster.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.others[from] = c.read(wall)
	c.lone.Store(false)
	offsets := c.offsets(func(id roster.ID) bool { return slices.Contains(members, id) })
	if slices.Contains(members, self) {
		offsets = append(offsets, c.own)
	}
	c.followMost(offsets, len(members))
}

// Found takes the members of a cluster that this server has just founded. It has heard each, however long ago,
// and would otherwise date its first entries by the slowest clock, until they report again.
func (c *Clock) Found(members []roster.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaps.unread.Store(false)
	offsets := []offset{c.own}
	for _, id := range members {
		if r, ok := c.others[id]; ok {
			offsets = append(offsets, r.offset)
		}
	}
	c.followMost(offsets, len(members))
}

func (c *Clock) followMost(offsets []offset, members int) {
	if needed := max(2, members/2+1); len(offsets) >= needed {
		slices.Sort(offsets)
		c.follow(offsets[len(offsets)-needed])
	}
}

// Lone reports whether this server has no peers, so that HearCaller is worth calling.
func (c *Clock) Lone() bool { return c.lone.Load() }

// Waiting reports whether this is a lone server that still waits for a caller to tell the time.
// Meanwhile Now lags by as long as it was off.
func (c *Clock) Waiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lone.Load() && !c.called && !c.waited
}

// Outdated reports whether it is Waiting, and lags too far to answer by.
func (c *Clock) Outdated() bool { return c.Waiting() && c.Wall().Sub(c.Now(c.mono())) > wrongBy }

// HearCaller takes a client's or a prober's wall clock as a lone server's second opinion.
func (c *Clock) HearCaller(wall route.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.called = true
	agreed := min(c.own, c.read(wall).offset)
	if c.unproven {
		c.agreed = []offset{slices.Max(append(c.agreed, agreed))}
		return
	}
	c.follow(agreed)
}

// DoubtLone keeps a server that seems alone from setting the clock until Leads. Its disk may be from before it had peers.
func (c *Clock) DoubtLone() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unproven = true
}

// Leads ends that doubt: a server leads only once it knows the members.
func (c *Clock) Leads() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lone.Load() && len(c.agreed) > 0 {
		c.follow(c.agreed[0])
	}
	c.unproven, c.agreed = false, nil
}

// Tend reads the wall clock. Call it at the start, and every second or so.
func (c *Clock) Tend(lone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall := route.TimeOf(c.wall())
	r := c.read(wall)
	c.peak = max(c.peak, c.current())
	// The difference between two readings of a right clock is only rounding and delay.
	if c.own = c.first; r.offset < c.first-wrongBy/10 {
		c.own = r.offset
		c.first = min(c.first, max(r.offset, c.peak))
	}
	if c.lone.Store(lone); lone && !c.unproven && !c.called && r.at >= loneWait {
		c.follow(c.own)
		c.waited = true
	}
	if c.reconsider(); r.at < loneWait {
		return
	}
	off := wall.Sub(c.cluster.Now(r.at))
	// Any member whose wall clock disagrees pulls the rest along. So the cluster's runs slow only while all find it ahead.
	c.cluster.Slow(c.mono(), off < -slowBeyond)
	wrong := c.set.Load() && off.Abs() > wrongBy
	if wrong && !c.wrong {
		c.log.Warn("this server's wall clock differs from the cluster's, and is not followed", "ahead", off.Round(time.Second))
	}
	c.wrong = wrong
}
