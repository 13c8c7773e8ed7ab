package clock

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
)

// One bad time source can set every server's wall clock ahead. That looks like a time for which the cluster was off,
// and takes fifty times as long to lose. So a leap goes only as far as the clocks of most callers, which are other machines.

const (
	// leap is the longest step that needs no caller.
	leap = 3 * time.Hour
	// farLeap is the longest that is made if none has called by loneWait.
	farLeap = 48 * time.Hour
	// callersKept is enough for a fair vote.
	callersKept = 256
	// callersEvery spaces the samples of their clocks, while nothing waits for one.
	callersEvery = 10 * time.Millisecond
)

type leaps struct {
	// unread means that the log has yet to say when the cluster was last at work, and witnessed that it or a member has.
	unread, witnessed atomic.Bool
	// local means that every caller is on this machine, so none is worth a long wait.
	local bool
	// claim is what wall clocks last said, while that waits for the log or a caller.
	claim *offset
	// callers are by host, and relayed has what each other member's callers say.
	callers map[string]offset
	relayed map[roster.ID]offset

	doubted atomic.Bool
	sampled atomic.Int64
}

// AwaitLog keeps wall clocks from being followed until it has witnessed a time, or LogRead or Found says that there is none.
// It comes before any other use, and says whether all callers are on this machine.
func (c *Clock) AwaitLog(local bool) {
	c.leaps.unread.Store(true)
	c.leaps.local = local
}

// LogRead says that the logs have no later time than it has witnessed.
func (c *Clock) LogRead() {
	if c.leaps.unread.Load() || c.Doubted() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.leaps.unread.Store(false)
		c.reconsider()
	}
}

// Doubted reports whether a leap waits for a caller. Meanwhile Now may lag by hours, so nothing may be answered by it.
func (c *Clock) Doubted() bool { return c.leaps.doubted.Load() }

// follow steps to what enough wall clocks say, now or once it can.
func (c *Clock) follow(o offset) {
	l, now := &c.leaps, c.mono()
	if l.claim = &o; l.unread.Load() {
		return
	}
	if step := o - c.current(); l.witnessed.Load() && step > leap {
		if opinions := slices.AppendSeq(slices.Collect(maps.Values(l.callers)), maps.Values(l.relayed)); len(opinions) > 0 {
			o = min(o, c.middle(opinions))
		} else if !c.called && (now < loneWait || step > farLeap && !l.local) {
			l.doubted.Store(true)
			return
		}
	}
	c.believe(o)
	l.claim = nil
	l.doubted.Store(false)
}

func (c *Clock) reconsider() {
	if claim := c.leaps.claim; claim != nil {
		c.follow(*claim)
	}
}

func (c *Clock) current() offset {
	now := c.mono()
	return c.cluster.Now(now).Sub(0) - now
}

// middle returns the latest that over half have reached. Those far behind the log are surely wrong, and count only if all are.
func (c *Clock) middle(opinions []offset) offset {
	slices.Sort(opinions)
	if wrong, _ := slices.BinarySearch(opinions, c.current()-leap); wrong < len(opinions) {
		opinions = opinions[wrong:]
	}
	return opinions[(len(opinions)-1)/2]
}

// NoteCaller takes the wall clock of a client or a prober on some host.
func (c *Clock) NoteCaller(host string, wall route.Time) {
	l, r := &c.leaps, c.read(wall)
	if r.at >= loneWait && !l.doubted.Load() && r.at-time.Duration(l.sampled.Load()) < callersEvery {
		return
	}
	l.sampled.Store(int64(r.at))
	c.mu.Lock()
	defer c.mu.Unlock()
	for other := range l.callers {
		if len(l.callers) < callersKept {
			break
		}
		delete(l.callers, other)
	}
	l.callers[host] = r.offset
	c.reconsider()
}

// Callers returns the time by this server's callers, for another member's HearCallers, or zero.
func (c *Clock) Callers() route.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.leaps.callers) == 0 {
		return 0
	}
	return timeAt(c.mono(), c.middle(slices.Collect(maps.Values(c.leaps.callers))))
}

// HearCallers counts another member's callers as one. A server that leads nothing may have none but on its own machine.
func (c *Clock) HearCallers(from roster.ID, t route.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.leaps.relayed, from); t != 0 {
		c.leaps.relayed[from] = c.read(t).offset
	}
}
