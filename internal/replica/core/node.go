// Package core runs all of one server's Raft groups. It only decides: ticks, packets and finished
// work go in, and packets and work come out. It has no goroutine, clock or socket, reads the disk
// only for old log entries, and with the same seed and inputs it does the same things.
package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// TickEvery is how often Tick should be called. Missed ticks should be skipped, not made up for:
// a server that was starved of CPU has no grounds to doubt its leaders.
const TickEvery = 100 * time.Millisecond

// stalledAfter is how many ticks a write, or applying some entries, may take before the server stops leading.
const stalledAfter = 30

var (
	// ErrNotLeader means that nothing was stored, and that nothing more will be in that term.
	ErrNotLeader = errors.New("this server does not lead the group")
	// ErrNotHosted means that another server must be asked.
	ErrNotHosted = errors.New("this server holds no copy of the group")
)

// Config describes one server.
type Config struct {
	Name string
	// Peers gives the address of each server by name, this one included. They found the cluster if there is none.
	Peers map[string]string
	// Shards and Replicas are used only when the cluster is founded.
	Shards, Replicas int
	// This build can work under the cluster versions from OldestVersion to LatestVersion.
	OldestVersion, LatestVersion int
	// ConfirmsFrom is the cluster version from which every server takes a Confirmation.
	ConfirmsFrom int
	// Founded, if set, is called when this server has founded a cluster.
	Founded func(members []roster.ID)
	// JoinOnly keeps an empty server from founding a cluster.
	JoinOnly bool
	// Note is the last that an earlier run kept, and NoteFile tells an operator where.
	Note     Note
	NoteFile string
	// Seed must differ at each start.
	Seed   uint64
	Limits Limits
	Log    *slog.Logger
}

// Limits trade disk and memory against the time to catch up. They never change an answer.
type Limits struct {
	// A checkpoint is due once the log has grown by CheckpointBytes and by the size of the last one,
	// or has grown at all for CheckpointTicks.
	CheckpointBytes, CheckpointTicks int
	// KeepTicks is how long entries outlive their checkpoint, for the sake of servers that are briefly away.
	KeepTicks int
	// CacheBytes is how much of a group's applied log stays in memory.
	CacheBytes int
	// MessageBytes is how much log goes in one message.
	MessageBytes int
}

// DefaultLimits suit a real server.
var DefaultLimits = Limits{CheckpointBytes: 8 << 20, CheckpointTicks: 3000, KeepTicks: 900, CacheBytes: 2 << 20, MessageBytes: 1 << 20}

// Node is one server's share of every group. It is not safe for concurrent use.
// A method that cannot read the disk, or finds it impossible, panics with a Failure.
type Node struct {
	cfg  Config
	id   roster.ID
	disk kv.Reader
	rand *rand.Rand
	now  int // ticks since the start

	founders     *roster.Roster
	genesis      *roster.Genesis // nil until the cluster is founded or found
	hold         *hold           // in place of genesis, while the disk may not be used
	incarnations incarnations
	alone        store.Alone
	version      int
	seal         *store.Seal // that the disk had at the start
	unwholeAt    int         // the last tick in which some group was not whole
	unsaved      bool        // genesis, incarnations, alone or version changed since they were last written
	groups       []*group
	peers        []*peer

	stopping bool
	slow     bool
	pacing   bool
	declined bool // to found a cluster
	trusted  bool // during a hold
	grace    int
	cold     map[roster.Group]bool
	invited  *roster.Group // the one that it last asked to lead
	writing  []int         // when each unfinished write was issued
	wrote    int           // how many ticks the last finished one took
	wroteAt  int           // when it finished
	work     Work
	// asking are the groups that may have to ask for an index, and polling those that have a poll to send.
	asking, polling []*group
}

// Failure is a reason why the server must stop.
type Failure struct{ error }

// Open reads a server's state. Nothing in it is trusted until the other servers have been asked.
func Open(cfg Config, disk kv.Reader) (*Node, error) {
	if _, ok := cfg.Peers[cfg.Name]; !ok {
		return nil, fmt.Errorf("the list of servers lacks this one, %q", cfg.Name)
	}
	founders, err := roster.New(cfg.Peers, cfg.Shards, cfg.Replicas)
	if err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, id: roster.IDOf(cfg.Name), disk: disk, rand: rand.New(rand.NewPCG(cfg.Seed, 0)), founders: founders, cold: map[roster.Group]bool{}}
	n.version = roster.FirstVersion
	n.meet(founders)
	saved, err := store.ReadServer(disk)
	if err != nil {
		return nil, err
	}
	if saved != nil {
		if saved.Name != cfg.Name {
			return nil, fmt.Errorf("the data belongs to server %q, not %q", saved.Name, cfg.Name)
		}
		if saved.Alone.Forked {
			return nil, errForked
		}
		if n.version = max(n.version, saved.Version); n.TooOld() != nil {
			return nil, n.TooOld()
		}
		n.incarnations, n.alone, n.seal = saved.Incarnations, saved.Alone, saved.Seal
		if saved.Genesis != nil {
			if err := n.resume(saved); err != nil {
				return nil, err
			}
		}
	}
	if n.noteIsAhead() {
		n.meet(n.cfg.Note.Members.Roster)
	}
	n.reincarnate()
	n.recover()
	return n, nil
}

// begin opens the groups, once the cluster is known.
func (n *Node) begin(genesis *roster.Genesis) error {
	n.genesis, n.unsaved = genesis, true
	n.save()
	if err := n.openGroups(); err != nil {
		return err
	}
	n.meet(n.Roster())
	return nil
}

// Genesis returns how the cluster began, or nil if that is not known yet.
func (n *Node) Genesis() *roster.Genesis {
	if n.hold != nil {
		return n.hold.genesis
	}
	return n.genesis
}

// Roster returns the newest roster heard of.
func (n *Node) Roster() *roster.Roster {
	if m := n.catalog(); m != nil {
		return m.Roster
	}
	return n.founders
}

// Members returns the catalog's newest configuration heard of, or nil if the cluster is not known yet.
func (n *Node) Members() *roster.Members { return n.catalog() }

// Joined reports whether Roster is that of this cluster, and not of this server's settings.
func (n *Node) Joined(cluster uint64) bool { return n.genesis != nil && n.genesis.Cluster == cluster }

// Tick tells the node that TickEvery has passed.
func (n *Node) Tick() {
	n.now++
	for _, g := range n.groups {
		g.tick()
	}
	n.gossip()
	n.ask()
	n.forgetLeavers()
	n.raiseVersion()
}

// Propose adds an entry to a group's log, if this server still leads it in that term.
// Entries commit in the order proposed. The tag comes back exactly once, through Observer.Applied or Lost.
func (n *Node) Propose(id roster.Group, term uint64, entry []byte, tag any) error {
	if len(entry) == 0 || len(entry) > MaxEntry {
		return fmt.Errorf("an entry must have 1 to %d bytes, not %d", MaxEntry, len(entry))
	}
	if term == 0 || n.Term(id) != term {
		return ErrNotLeader
	}
	n.groups[id].propose(entry, tag)
	return nil
}

// Term returns the term in which this server takes proposals for a group, or zero.
func (n *Node) Term(id roster.Group) uint64 {
	if !n.has(id) || n.groups[id].handover != nil {
		return 0
	}
	return n.groups[id].leading
}

// Hosts reports whether this server holds a copy of a group, however stale.
func (n *Node) Hosts(id roster.Group) bool {
	return n.has(id) && n.groups[id].record.Known.Has(n.id)
}

// Stop makes the server hand over the groups that it leads, and stand for no more.
func (n *Node) Stop() {
	n.stopping = true
	for _, g := range n.groups {
		g.stir()
		g.yield()
	}
}

// HandingOver reports whether some group is still on its way to another leader.
func (n *Node) HandingOver() bool {
	return slices.ContainsFunc(n.groups, func(g *group) bool { return g.handover != nil })
}

// SetSlow says whether this server responds so much more slowly than the others that they should lead in its place.
func (n *Node) SetSlow(slow bool) {
	if slow && !n.slow {
		n.cfg.Log.Warn("this server is much slower than the others, so it hands over what it leads")
	}
	n.slow = slow
}

// able reports whether this server should lead anything.
func (n *Node) able() bool { return !n.stopping && !n.slow && !n.stalled(n.writing) }

// stalled reports whether the oldest of some unfinished work, given by when it was issued, has taken too long.
func (n *Node) stalled(issued []int) bool {
	return len(issued) > 0 && n.now-issued[0] >= stalledAfter+n.grace
}

func must(err error) {
	if err != nil {
		panic(Failure{err})
	}
}
