package spend

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Prober is one vantage point's budget, the tasks that wait for it, and the orders in flight.
type Prober struct {
	*shard.VantagePoint
	p               *Spender
	budget          int
	absent, offline bool
	// asked is when it last asked for orders, measured the time of its latest result, and returned when its results last began again.
	asked, measured, returned route.Time

	nextID probe.OrderID
	flight flight
	busy   map[routeset.Dest]int
	// earlier holds the paths that are busy with an earlier leader's trace. inHandUntil is when its other orders cease to hold theirs.
	earlier     roaring.Bitmap
	inHandUntil route.Time

	// urgent tasks go first. tests are those of balancers' ways, and of silences.
	urgent, tests Tasks
	// suspects are to be traced soon, and mismatches at leisure.
	suspects, mismatches []Suspect
	shares               shares
	retries              retries
	backlog              backlog
}

// NewProber returns one whose orders are numbered from first on.
func (p *Spender) NewProber(vp *shard.VantagePoint, first probe.OrderID) *Prober {
	return &Prober{VantagePoint: vp, p: p, nextID: first, busy: map[routeset.Dest]int{}}
}

// Resume takes it that results have come until the shard's last.
func (v *Prober) Resume() { v.measured = v.LastResult }

// Refresh gives up on lost orders, and reports whether the vantage point has gone offline or come back.
func (v *Prober) Refresh(now route.Time) bool {
	v.expire(now)
	was := v.offline
	v.absent, v.offline = now.Sub(max(v.Heard, v.asked, v.p.Start)) > AbsentAfter, now.Sub(max(v.asked, v.p.Start)) > offlineAfter
	return v.offline != was
}

// Settle ends the order that a finding answers. It returns its job, if it had one, and the time of the result before.
func (v *Prober) Settle(now route.Time, f *shard.Finding) (j Job, ordered bool, last route.Time) {
	j, ordered = v.finish(f.Result.Order)
	v.settleCap(now, j.Booking, f)
	if last = v.measured; !f.Result.Unsent {
		if f.Result.At.Sub(last) > offlineAfter {
			v.returned = now
		}
		if v.measured = max(last, f.Result.At); f.Result.Trace == nil {
			v.retries.note(&f.Result)
		}
	}
	return j, ordered, last
}

// IsBusy reports whether a probe of a path is under way.
func (v *Prober) IsBusy(d routeset.Dest) bool { return v.busy[d] > 0 }

// Urge queues a task ahead of the lanes.
func (v *Prober) Urge(t Task) { v.urgent.queue(t) }

// Swamped reports whether more than a second of urgent tasks wait.
func (v *Prober) Swamped() bool { return len(v.urgent) > v.budget }

// QueueTest queues a check of a long test, which is urgent too but has a small share.
func (v *Prober) QueueTest(t Task) { v.tests = append(v.tests, t) }

// Testing reports whether any such check waits.
func (v *Prober) Testing() bool { return len(v.tests) > 0 }

// TestsFull reports whether more than a second of them do.
func (v *Prober) TestsFull(now route.Time) bool {
	return float64(len(v.tests)) > v.wayShare(now)*float64(v.budget)
}

const (
	// Nothing that others wait for is asked of a vantage point that is absent. The paths of one that is offline are deferred.
	AbsentAfter  = 2500 * time.Millisecond
	offlineAfter = 10 * time.Second
)

// JobLife leaves a prober time to start an order and carry it out.
const JobLife = probe.OrderLife + 4*time.Second

// NewID returns the id for an order whose result no job waits for.
func (v *Prober) NewID() probe.OrderID {
	v.nextID++
	return v.nextID - 1
}

func (v *Prober) track(now route.Time, j Job) probe.OrderID {
	id := v.NewID()
	v.flight.add(id, now, j)
	v.busy[j.Dest]++
	return id
}

func (v *Prober) finish(id probe.OrderID) (Job, bool) {
	j, ok := v.flight.take(id)
	if ok {
		v.release(j.Dest)
	}
	return j, ok
}

func (v *Prober) release(d routeset.Dest) {
	if v.busy[d] > 1 {
		v.busy[d]--
	} else {
		delete(v.busy, d)
	}
}

// expire gives up on orders that were lost.
func (v *Prober) expire(now route.Time) {
	before := now.Add(-JobLife)
	for j, ok := v.flight.takeLost(before); ok; j, ok = v.flight.takeLost(before) {
		if v.release(j.Dest); j.Done != nil {
			j.Done(now, nil)
		}
	}
}

// Stored returns a path's stored route.
func (v *Prober) Stored(d routeset.Dest) route.Route {
	r, _ := v.Routes.Route(d, nil)
	return r
}

func (v *Prober) storedHop(d routeset.Dest, ttl int) route.Addr {
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(d, buf[:0])
	return r.At(ttl)
}

// Crosses reports whether a path's stored route has a hop.
func (v *Prober) Crosses(d routeset.Dest, hop route.Addr) bool {
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(d, buf[:0])
	return r.Crosses(hop)
}

// Absent reports whether it has been silent for so long that nothing which others wait for is asked of it.
func (v *Prober) Absent() bool { return v.absent }

// Budget returns its probes a second.
func (v *Prober) Budget() int { return v.budget }

// Offline reports whether it has ceased to ask for orders.
func (v *Prober) Offline() bool { return v.offline }

// Returned returns when its results last began again.
func (v *Prober) Returned() route.Time { return v.returned }
