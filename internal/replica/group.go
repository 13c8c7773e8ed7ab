package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/replica/core"
)

// Observer follows one group. Its methods are called in log order, on the group's own goroutine.
type Observer interface {
	// Applied is called for every entry, while the machine is still locked for writing.
	// The tag is the one given to Propose, or nil if the entry is not from this leadership.
	Applied(outcome, tag any)
	// Lead is called with a term once this server leads and has applied every earlier entry,
	// and with zero when that ends. No lock is held, but the machine does not change meanwhile.
	Lead(term uint64)
}

// Group is one replicated machine.
type Group struct {
	node     *Node
	id       GroupID
	lock     sync.RWMutex
	applier  core.Applier
	observer Observer
	tasks    queue[*core.Task]
	term     atomic.Uint64 // as last told to the observer
	view     atomic.Pointer[view]
	holders  holders
	// arriving is those whom the core has not been told of yet, and readers the others, oldest first.
	arriving atomic.Pointer[readers]
	readers  []*readers
}

func newGroup(n *Node, id GroupID) *Group {
	g := &Group{node: n, id: id, tasks: newQueue[*core.Task]()}
	g.view.Store(&view{})
	g.applier = core.Applier{Disk: n.disk, Observer: relay{g}, Lock: &g.lock}
	if n.cfg.Locked != nil {
		g.applier.Lock = &timedLock{RWMutex: &g.lock, report: n.cfg.Locked}
	}
	g.applier.Machine, g.observer = n.cfg.Machine(g)
	return g
}

// ID returns the group's number.
func (g *Group) ID() GroupID { return g.id }

// RLock keeps the machine from changing. Entries wait meanwhile, so hold it briefly.
func (g *Group) RLock() { g.lock.RLock() }

// RUnlock undoes RLock.
func (g *Group) RUnlock() { g.lock.RUnlock() }

// Receded reports whether the machine, which must be locked, has less than it once had here.
func (g *Group) Receded() bool { return g.applier.Receded() }

// Term returns the term in which this server leads the group, or zero.
func (g *Group) Term() (term uint64) {
	g.node.inspect(func(c *core.Node) { term = c.Term(g.id) })
	if term != g.term.Load() {
		return 0
	}
	return term
}

// Able names the other servers that lately said that they have caught up in the group.
func (g *Group) Able() (names []string) {
	g.node.inspect(func(c *core.Node) { names = c.Able(g.id) })
	return names
}

// Next reports whether this server is the one to lead the group when its present leader goes or gives way.
func (g *Group) Next() (next bool) {
	g.node.inspect(func(c *core.Node) { next = c.Next(g.id) })
	return next
}

// SetWarm says whether this server could lead the group without first having to prepare or, if it leads, has finished preparing.
// It is handed a group back only if it is warm there, and in all that it leads. Until it says otherwise, it is.
func (g *Group) SetWarm(warm bool) { g.node.inspect(func(c *core.Node) { c.SetWarm(g.id, warm) }) }

// Proposal is an entry on its way.
type Proposal struct {
	tag     any
	life    context.Context
	done    chan struct{}
	outcome any
	err     error
}

// Propose adds an entry to the log if this server still leads in that term, and returns ErrNotLeader if not.
// It does not block, and keeps entry. Entries commit in the order proposed.
func (g *Group) Propose(term uint64, entry []byte, tag any) (*Proposal, error) {
	p := &Proposal{tag: tag, life: g.node.life, done: make(chan struct{})}
	err := ErrNotLeader
	g.node.inspect(func(c *core.Node) {
		if err = c.Propose(g.id, term, entry, p); err == nil {
			g.node.flushSoon()
		}
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Wait returns the machine's outcome, once a majority has synced the entry and this server has applied it.
// After any error, the entry may or may not be stored.
func (p *Proposal) Wait(ctx context.Context) (outcome any, err error) {
	select {
	case <-p.done:
		return p.outcome, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-p.life.Done():
		return nil, ErrUnknown
	}
}

func (g *Group) runTasks() {
	var checkpoint sync.WaitGroup
	defer checkpoint.Wait()
	for tasks := range g.tasks.batches(g.node.life) {
		for _, t := range tasks {
			if t.Loads() {
				checkpoint.Wait()
			}
			if g.node.life.Err() != nil {
				return
			}
			if rest, err := g.run(t); rest != nil {
				checkpoint.Go(func() { g.writeCheckpoint(t, rest) })
			} else {
				g.finish(t, err)
			}
		}
	}
}

// run leaves some cores free while shards catch up, so that the server can still pass reads on and answer its peers.
func (g *Group) run(t *core.Task) (rest func() error, err error) {
	if t.Heavy() && g.id != Catalog {
		g.node.heavy <- struct{}{}
		defer func() { <-g.node.heavy }()
	}
	return g.applier.Run(t)
}

// writeCheckpoint takes turns with the other shards. Their logs grow alike, so their checkpoints fall due together.
func (g *Group) writeCheckpoint(t *core.Task, write func() error) {
	if g.id != Catalog {
		g.node.checkpoints <- struct{}{}
		defer func() { <-g.node.checkpoints }()
	}
	if g.node.life.Err() == nil {
		g.finish(t, write())
	}
}

func (g *Group) finish(t *core.Task, err error) {
	if err != nil {
		g.node.fail(err)
	}
	g.node.with(func(c *core.Node) { c.Done(t) })
}

// relay passes what the applier does to the observer and the proposers.
type relay struct{ *Group }

func (r relay) Applied(outcome, tag any) {
	p, ours := tag.(*Proposal)
	if ours {
		tag = p.tag
	}
	if r.observer != nil {
		r.observer.Applied(outcome, tag)
	}
	if ours {
		p.outcome = outcome
		close(p.done)
	}
}

func (r relay) Lost(tag any) {
	if p, ours := tag.(*Proposal); ours {
		p.err = ErrUnknown
		close(p.done)
	}
}

func (r relay) Lead(term uint64) {
	r.term.Store(term)
	if r.observer != nil {
		r.observer.Lead(term)
	}
}
