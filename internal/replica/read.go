package replica

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// Nothing that a reader calls takes the node's lock. Thousands of them would queue there ahead of Raft's packets and ticks.

const (
	// roundEvery spaces the rounds that confirm reads of a large cluster's catalog.
	roundEvery = 8 * time.Millisecond
	// While over crowd readers wait at once, and for crowdedFor after, they are confirmed on a beat. A round costs
	// far more than a read does, and all groups' rounds of one beat share their packets. A lone reader never waits for it.
	// A throng is confirmed half as often: its server is busy, and its readers wait longer for cores than for that.
	crowd, throng = 2, 8
	crowdedFor    = 100 * time.Millisecond
	crowdedBeat   = 4 * time.Millisecond
	// readersKept bounds a group's requests under way.
	readersKept = 1 << 15
)

// view is what the core lately said of a group. It only steers calls: no answer rests on it.
type view struct {
	leader         string
	holders        string
	lost           string
	hosted, serves bool
}

func (g *Group) renewView(c *core.Node) {
	v := view{leader: c.Name(c.Leader(g.id)), hosted: c.Hosts(g.id)}
	if v.leader == "" {
		v.lost = c.Lost(g.id)
	}
	if !v.hosted {
		v.holders = g.holders.of(c, g.id)
	}
	if v.serves = v.hosted && !c.Lags(g.id); v != *g.view.Load() {
		g.view.Store(new(v))
	}
}

// Leader returns the name of the server that seems to lead the group.
func (g *Group) Leader() (name string, ok bool) {
	name = g.view.Load().leader
	return name, name != ""
}

// Lost says what the shard has lost and what an operator can do, or returns "".
func (g *Group) Lost() string { return g.view.Load().lost }

// Hosted reports whether this server holds a copy of the group.
func (g *Group) Hosted() bool { return g.view.Load().hosted }

// Holders lists with commas the servers that hold the group if this one does not, the one that should lead first.
func (g *Group) Holders() string { return g.view.Load().holders }

// holders is worked out anew only when the roster changes.
type holders struct {
	roster *roster.Roster
	names  string
}

func (h *holders) of(c *core.Node, id GroupID) string {
	if r := c.Roster(); r != h.roster {
		var names []string
		for _, server := range r.Places[id] {
			names = append(names, c.Name(server))
		}
		*h = holders{r, strings.Join(names, ",")}
	}
	return h.names
}

// Serves reports whether this server's copy is the one to read: it has one, and that does not lag far behind a leader's.
func (g *Group) Serves() bool { return g.view.Load().serves }

// readers are those who share one request to the core.
type readers struct {
	ticket uint64
	err    error
	ready  chan struct{}
	joined atomic.Int64
}

// Read returns once the machine reflects every entry that was committed before the call.
// Without a majority it waits until ctx ends, or tens of thousands of later calls are waiting.
func (g *Group) Read(ctx context.Context) error { return g.Join().Wait(ctx, time.Time{}) }

// Reading is a Read that has begun. One goroutine can have many under way, which then share their packets.
type Reading struct {
	group *Group
	with  *readers
}

// Join begins a Read.
func (g *Group) Join() Reading {
	r := g.join()
	r.joined.Add(1)
	return Reading{g, r}
}

// Wait ends it, and may be repeated. It gives up at a deadline, unless that is zero.
func (r Reading) Wait(ctx context.Context, deadline time.Time) error {
	select {
	case <-r.with.ready:
		return r.with.err
	default:
	}
	var late <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		late = timer.C
	}
	select {
	case <-r.with.ready:
		return r.with.err
	case <-late:
		return context.DeadlineExceeded
	case <-ctx.Done():
		return ctx.Err()
	case <-r.group.node.life.Done():
		return ErrStopped
	}
}

func (g *Group) join() *readers {
	for {
		if r := g.arriving.Load(); r != nil {
			return r
		}
		if r := (&readers{ready: make(chan struct{})}); g.arriving.CompareAndSwap(nil, r) {
			g.node.announce()
			return r
		}
	}
}

// arrivals is what readers tell the node.
type arrivals struct {
	crowdedUntil, throngedUntil atomic.Int64
	// announced is set from when some group has new readers until the node has been round all groups. It does so once due is set.
	announced, due atomic.Bool
	beat           *time.Timer
}

// announce has the node admit new readers, now or at the next beat.
func (n *Node) announce() {
	switch a, now := &n.arrivals, n.mono(); {
	case a.announced.Swap(true):
	case int64(now) < a.throngedUntil.Load():
		a.beat.Reset(2*crowdedBeat - now%(2*crowdedBeat))
	case int64(now) < a.crowdedUntil.Load():
		a.beat.Reset(crowdedBeat - now%crowdedBeat)
	default:
		a.due.Store(true)
		n.nudge()
	}
}

func (n *Node) admitReaders(c *core.Node) {
	if !n.arrivals.due.Swap(false) {
		return
	}
	n.arrivals.announced.Store(false)
	for _, g := range n.groups.All() {
		g.admit(c)
	}
	n.countReaders()
}

// countReaders goes by the catalog, which every answer reads once.
func (n *Node) countReaders() {
	var waiting int64
	all := n.Group(Catalog).readers
	for _, r := range all[max(len(all)-throng-1, 0):] {
		waiting += r.joined.Load()
	}
	until := int64(n.mono() + crowdedFor)
	if waiting > crowd {
		n.arrivals.crowdedUntil.Store(until)
	}
	if waiting > throng {
		n.arrivals.throngedUntil.Store(until)
	}
}

// admit asks the core on behalf of those who have arrived. Whoever comes after the swap waits for the next request.
func (g *Group) admit(c *core.Node) {
	if g.arriving.Load() == nil {
		return
	}
	r := g.arriving.Swap(nil)
	if r.ticket, r.err = c.Read(g.id); r.err != nil {
		close(r.ready)
		return
	}
	// Those of long ago have given up. Without a majority, the list would grow for as long as that lasts.
	for ; len(g.readers) >= readersKept; g.readers = g.readers[1:] {
		g.readers[0].err = context.DeadlineExceeded
		close(g.readers[0].ready)
	}
	g.readers = append(g.readers, r)
}

func (g *Group) release(c *core.Node, ticket uint64) {
	for ; len(g.readers) > 0 && g.readers[0].ticket <= ticket; g.readers = g.readers[1:] {
		if !c.Hosts(g.id) {
			g.readers[0].err = ErrNotHosted
		}
		close(g.readers[0].ready)
	}
}
