package core

import (
	"fmt"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Task is one step for a group's Applier: entries, a change of leadership, a checkpoint or a load.
type Task struct {
	Group roster.Group

	entries    []*pb.Entry
	tags       []any // of the entries, or of the proposals lost with a leadership
	backlog    bool
	lead       *uint64
	checkpoint *store.Checkpoint
	size       int // of the checkpoint, once written
	load       *store.Rows
	at         store.Position // of the rows to load
	upTo       uint64         // the entry to bring them to

	then func()
}

// Loads reports whether the task replaces the machine's state. It must not begin while a checkpoint is being written.
func (t *Task) Loads() bool { return t.load != nil }

// Heavy reports whether the task is a load, or a long stretch of the log for a server that does not lead.
func (t *Task) Heavy() bool { return t.load != nil || t.backlog }

// Done tells the node that a task is finished.
func (n *Node) Done(t *Task) {
	n.groups[t.Group].stir()
	if t.then != nil {
		t.then()
	}
}

// Observer follows one group, in log order.
type Observer interface {
	// Applied is called for every entry, with the machine still locked. The tag is nil unless it was proposed here.
	Applied(outcome, tag any)
	// Lost is called for a proposal whose leadership ended first. It may or may not be committed.
	Lost(tag any)
	// Lead is called with a term once this server leads and has applied every earlier entry,
	// and with zero when that ends.
	Lead(term uint64)
}

// Applier drives one group's machine. It runs beside the node, so a slow machine holds up nothing else.
type Applier struct {
	Disk     store.Disk
	Machine  kv.Machine
	Observer Observer
	// Lock is held while the machine, its rows, or what State returns change.
	Lock sync.Locker

	rows    *store.Rows
	applied store.Position
	reached uint64 // the highest index that the machine had before a load
}

// Receded reports whether the machine has less of the log than it once had here, as when the group has moved away.
// An accepted loss is no such case, since it moves the log on.
func (a *Applier) Receded() bool { return a.applied.Index < a.reached }

// State returns the machine's rows and the last entry applied to them, once a load has finished.
func (a *Applier) State() (store.Rows, store.Position) { return *a.rows, a.applied }

// Run does a task. If it returns a function, the task is done only when that has run, beside later tasks.
// Any error must stop the server.
func (a *Applier) Run(t *Task) (rest func() error, err error) {
	switch {
	case t.load != nil:
		if err = a.load(*t.load, t.at); err == nil {
			err = a.reapply(t.upTo)
		}
	case t.checkpoint != nil:
		rest = a.checkpoint(t)
	case t.lead != nil:
		a.Observer.Lead(*t.lead)
		for _, tag := range t.tags {
			a.Observer.Lost(tag)
		}
	default:
		for i := 0; i < len(t.entries) && err == nil; i++ {
			err = a.apply(t.entries[i], t.tags[i])
		}
	}
	return rest, err
}

func (a *Applier) load(rows store.Rows, at store.Position) error {
	a.Lock.Lock()
	defer a.Lock.Unlock()
	if err := a.Machine.Load(rows.Reader(a.Disk)); err != nil {
		return fmt.Errorf("%v: loading the checkpoint: %w", rows.Group, err)
	}
	batch := a.Disk.Batch()
	if a.rows != nil && *a.rows != rows {
		a.rows.Delete(batch)
	}
	a.rows, a.applied, a.reached = &rows, at, max(a.reached, a.applied.Index)
	return batch.Commit(false)
}

// reapply reads entries from the disk. It stops short if a snapshot has replaced them, since that is loaded next.
func (a *Applier) reapply(upTo uint64) error {
	const atOnce = 64
	for a.applied.Index < upTo {
		var entries []*pb.Entry
		err := store.ScanEntries(a.Disk, a.rows.Group, a.applied.Index+1, min(a.applied.Index+atOnce, upTo)+1, func(e *pb.Entry) bool {
			entries = append(entries, e)
			return true
		})
		for i := 0; i < len(entries) && err == nil; i++ {
			err = a.apply(entries[i], nil)
		}
		if err != nil || len(entries) == 0 {
			return err
		}
	}
	return nil
}

// apply does not sync the rows: after a crash the entry is applied again.
func (a *Applier) apply(e *pb.Entry, tag any) error {
	a.Lock.Lock()
	defer a.Lock.Unlock()
	a.applied = store.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	if !store.ForMachine(e) {
		return nil
	}
	batch := a.Disk.Batch()
	outcome, err := a.Machine.Apply(e.GetData(), a.rows.Writer(batch))
	if err == nil {
		err = batch.Commit(false)
	}
	if err != nil {
		return fmt.Errorf("%v: applying entry %d: %w", a.rows.Group, e.GetIndex(), err)
	}
	a.Observer.Applied(outcome, tag)
	return nil
}

func (a *Applier) checkpoint(t *Task) func() error {
	a.Lock.Lock()
	write, rows := a.Machine.Checkpoint(), *a.rows
	a.Lock.Unlock()
	return func() error {
		batch := a.Disk.Bulk()
		w := rows.Writer(batch)
		if err := write(w); err != nil {
			return fmt.Errorf("%v: making a checkpoint: %w", rows.Group, err)
		}
		rows.WriteCheckpoint(batch, *t.checkpoint)
		t.size = w.Bytes
		return batch.Commit(true)
	}
}
