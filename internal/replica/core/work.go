package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Work is what the node wants done. Its parts may be done at the same time, and take as long as they need.
type Work struct {
	// Packets may be lost, repeated or reordered.
	Packets []*Packet
	// Snapshots are packets to send with store.SendSnapshot. Report each with SnapshotSent.
	Snapshots []*Packet
	// Writes go to Save, in order, and then to Written.
	Writes []*Write
	// Tasks go to their group's Applier, in order, and then to Done.
	Tasks []*Task
	// Reads have become safe.
	Reads []Readable
	// Stirred are the groups of which what the node says may have changed. Every tick stirs them all.
	Stirred []roster.Group
	// Round means that polls or heartbeats were waiting which Pace keeps back, if it is on.
	Round bool
}

// Write is a change to the disk, and what waits for it.
type Write struct {
	change func(kv.Writer) // nil for a write that only waits for those before it
	then   func()
}

// Save stores writes with one sync. It may run beside the node.
func Save(disk store.Disk, writes []*Write) error {
	batch := disk.Batch()
	for _, w := range writes {
		if w.change != nil {
			w.change(batch)
		}
	}
	return batch.Commit(true)
}

// Written tells the node that writes are on the disk.
func (n *Node) Written(writes []*Write) {
	if len(writes) > 0 {
		n.wrote, n.wroteAt, n.writing = n.now-n.writing[0], n.now, n.writing[len(writes):]
	}
	for _, w := range writes {
		if w.then != nil {
			w.then()
		}
	}
}

// writeTicks is how long a write takes at present, with its wait for those before it.
func (n *Node) writeTicks() int {
	if len(n.writing) == 0 {
		return n.wrote
	}
	return max(n.wrote, n.now-n.writing[0])
}

// hung reports whether the disk has stopped finishing writes. On one that is only slow, a write may wait as long behind others.
func (n *Node) hung() bool { return n.stalled(n.writing) && n.stalled([]int{n.wroteAt}) }

// writeTicksOf returns what another server lately said of that, or zero.
func (n *Node) writeTicksOf(id roster.ID) int {
	if p := n.peer(id); n.up(p) {
		return p.report.WriteTicks
	}
	return 0
}

// Flush returns the work that earlier calls gave rise to. The less often it is called, the larger the batches.
func (n *Node) Flush() Work {
	must(n.TooOld())
	n.askIndexes()
	slices.Sort(n.work.Stirred)
	for i := 0; i < len(n.work.Stirred); i++ { // the catalog may stir others
		g := n.groups[n.work.Stirred[i]]
		g.drain()
		g.stirred = false
	}
	n.poll()
	for _, p := range n.peers {
		n.post(p)
	}
	work := n.work
	n.work = Work{}
	return work
}

func (n *Node) drain() {
	for _, g := range n.groups {
		g.drain()
	}
}

// write queues a change. It runs beside the node, so it must use only values that nothing alters.
func (n *Node) write(change func(kv.Writer), then func()) {
	n.writing = append(n.writing, n.now)
	n.work.Writes = append(n.work.Writes, &Write{change, then})
}

func (n *Node) save() {
	if n.unsaved {
		n.unsaved = false
		n.write(n.record().Write, nil)
	}
}

func (n *Node) record() store.Server {
	return store.Server{Name: n.cfg.Name, Genesis: n.Genesis(), Incarnations: n.incarnations, Alone: n.alone, Version: n.version}
}

// Readable says that a group's machine now reflects all that was committed before
// the Read calls that returned this ticket or a lower one.
type Readable struct {
	Group  roster.Group
	Ticket uint64
}
