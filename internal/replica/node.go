// Package replica keeps one server's copies of the catalog and the shards in step with the other servers'.
// It is the goroutines, clock, disk and sockets around package core, which makes every decision.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/growing"
	"changewatch.dev/changewatch/internal/replica/reach"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/kv"
)

type (
	// GroupID numbers a Raft group.
	GroupID = roster.Group
	// Status is one server's view of the cluster.
	Status = core.Status
	// ServerStatus describes one server.
	ServerStatus = core.ServerStatus
	// GroupStatus describes one group.
	GroupStatus = core.GroupStatus
)

// Catalog is the group that every server holds.
const Catalog = roster.Catalog

// LatestVersion is the latest cluster version that this build can follow. Node.Version says which is in force.
const LatestVersion = roster.LatestVersion

// MaxShards bounds the shards of a cluster.
const MaxShards = 1024

// Shard returns the group of shard i.
func Shard(i int) GroupID { return GroupID(i + 1) }

var (
	// ErrNotLeader means that nothing was stored, and that nothing more will be in that term.
	ErrNotLeader = core.ErrNotLeader
	// ErrNotHosted means that another server must be asked.
	ErrNotHosted = core.ErrNotHosted
	// ErrUnknown means that a proposal may or may not have been stored.
	ErrUnknown = errors.New("leadership was lost, and the outcome is unknown")
	// ErrStopped means that the server has stopped. A proposal under way may or may not have been stored.
	ErrStopped = errors.New("the server is stopping")
)

const (
	// handoverLimit is how long Close waits for other servers to take over.
	handoverLimit = 2 * time.Second
	// closeLimit is how long it then waits for users of the disk, such as a backup to a client that has stalled.
	closeLimit = 10 * time.Second
)

// Config describes one server.
type Config struct {
	// Dir holds the server's data.
	Dir string
	// NoteFile, if set, names the members while Peers does not. It should outlive Dir.
	NoteFile string
	Name     string
	// Peers gives each server's base URL by name, this one's included. They found the cluster if there is none.
	// Afterwards the cluster knows its own members, and an entry only overrides a member's address.
	Peers map[string]string
	// Locate, if set, gives any known server's base URL. One that the cluster has stored may be from before it had TLS.
	Locate func(name string) string
	// Shards is how many the cluster has when it is founded.
	Shards int
	// Replicas is how many servers hold each shard when the cluster is founded. Zero means all.
	Replicas int
	// JoinOnly keeps an empty server from founding a cluster.
	JoinOnly bool
	// Client reaches the other servers. Its Transport must be an *http.Transport that speaks HTTP/2
	// with the settings of HTTP2. The node uses copies of that, one of them in HTTP/1.
	Client *http.Client
	// Machine is called once for each group, in order: by Open, or when the group is first heard of. It must not call the node. The Observer may be nil.
	Machine func(*Group) (kv.Machine, Observer)
	// Clock, if set, hears of the other servers' wall clocks before anything that they say can let this one take part.
	Clock Clock
	// Locked, if set, hears how long each change to a machine waited for its readers, and then kept them out.
	Locked func(waited, held time.Duration)
	// TrustDisk calls Trust once the other servers have had a few seconds to answer.
	TrustDisk bool
	// KeepLineage has Restore carry on the backup's Lineage.
	KeepLineage bool
	// NewLineage is the one that Restore begins otherwise. Zero leaves it to chance.
	NewLineage uint64
	// Examiner, if set, helps Salvage.
	Examiner Examiner

	// The rest have defaults.
	LatestVersion int
	Log           *slog.Logger
	Limits        core.Limits
	FS            vfs.FS
}

// Clock is a server's part in agreeing on the time.
type Clock interface {
	Wall() route.Time
	// Reached is the cluster's time here, or zero. Witness takes that of another member.
	Reached() route.Time
	Witness(route.Time)
	// Hear takes the Wall of another server. The members are nil while they are not known.
	Hear(from, self roster.ID, wall route.Time, members []roster.ID)
	// Callers is the time by the clocks of this server's callers, or zero. HearCallers takes that of another member.
	Callers() route.Time
	HearCallers(from roster.ID, t route.Time)
	// Found says that this server has founded a cluster of these members, all of whom it has heard.
	Found(members []roster.ID)
}

// CheckShards refuses a number of shards that no cluster can have.
func CheckShards(shards int) error {
	if shards < 1 || shards > MaxShards {
		return fmt.Errorf("a cluster must have 1 to %d shards, not %d", MaxShards, shards)
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.Log, c.Limits = cmp.Or(c.Log, slog.Default()), cmp.Or(c.Limits, core.DefaultLimits)
	c.LatestVersion = cmp.Or(c.LatestVersion, LatestVersion)
	if c.FS == nil {
		c.FS = vfs.Default
	}
	return c
}

// Node is one running server's share of every group.
type Node struct {
	cfg         Config
	disk        *disk.Disk
	groups      growing.List[*Group]
	arrivals    arrivals
	roster      atomic.Pointer[roster.Roster]
	writes      queue[*core.Write]
	transports  [traffics]*http.Transport
	plain       *http.Transport           // in HTTP/1
	relays      [traffics]*http.Transport // for what goes through a third server, which must not hold up that one's own
	ways        atomic.Pointer[map[string]*way]
	members     atomic.Pointer[roster.Members]
	genesis     atomic.Pointer[roster.Genesis]
	note        atomic.Pointer[core.Note]
	received    atomic.Uint64
	version     atomic.Int64
	started     time.Time
	sends       chan struct{} // a token for each snapshot being sent
	heavy       chan struct{} // and one for each heavy task that is running
	checkpoints chan struct{} // and for each checkpoint being written

	life    context.Context // ends at Close or at a failure
	end     context.CancelFunc
	failed  context.Context
	fail    context.CancelCauseFunc
	workers sync.WaitGroup
	wake    chan struct{}
	close   func() error

	mu        sync.Mutex // guards the rest, and each group's readers
	core      *core.Node
	reach     *reach.Map
	links     map[linkKey]*link
	lastRound time.Time
	pacer     *time.Timer
	// gathering is set while proposals wait for gatherer.
	gathering bool
	gatherer  *time.Timer
}

// Open starts a server's groups. It returns before they have leaders or have loaded their data.
func Open(cfg Config) (*Node, error) {
	err := CheckShards(cfg.Shards)
	if err != nil {
		return nil, err
	}
	cfg = cfg.withDefaults()
	n := &Node{
		cfg: cfg, wake: make(chan struct{}, 1), sends: make(chan struct{}, snapshotsAtOnce), writes: newQueue[*core.Write](),
		heavy: make(chan struct{}, (runtime.GOMAXPROCS(0)*5+7)/8), checkpoints: make(chan struct{}, (runtime.GOMAXPROCS(0)+7)/8),
		links: map[linkKey]*link{}, reach: reach.New(roster.IDOf(cfg.Name)), started: time.Now(),
	}
	n.pacer, n.gatherer = unsetTimer(n.flushNow), unsetTimer(n.flushNow)
	n.arrivals.beat = unsetTimer(func() {
		n.arrivals.due.Store(true)
		n.flushNow()
	})
	n.ways.Store(&map[string]*way{})
	transport, ok := cfg.Client.Transport.(*http.Transport)
	if !ok {
		return nil, fmt.Errorf("the client's transport is a %T, not an *http.Transport", cfg.Client.Transport)
	}
	for i := range n.transports {
		n.transports[i], n.relays[i] = clone(transport), clone(transport)
	}
	n.plain = inHTTP1(transport)
	n.failed, n.fail = context.WithCancelCause(context.Background())
	n.life, n.end = context.WithCancel(n.failed)
	n.close = sync.OnceValue(n.shutDown)
	if disk.Unfinished(cfg.FS, cfg.Dir) {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, store.ErrRestoring)
	}
	if n.disk, err = disk.Open(cfg.FS, cfg.Dir, cfg.Log, n.fail); err != nil {
		return nil, err
	}
	if err := n.openCore(); err != nil {
		return nil, errors.Join(cmp.Or(n.Err(), fmt.Errorf("%s: %w", cfg.Dir, err)), n.disk.Close())
	}
	n.publish(n.core)
	n.workers.Go(n.runWrites)
	n.workers.Go(n.run)
	return n, nil
}

func (n *Node) openCore() (err error) {
	defer catchFailure(func(failure error) { err = failure })
	c := n.cfg
	n.core, err = core.Open(core.Config{
		Name: c.Name, Peers: c.Peers, Shards: c.Shards, Replicas: c.Replicas, Seed: rand.Uint64(), Limits: c.Limits, Log: c.Log,
		Note: readNote(c), NoteFile: c.NoteFile, JoinOnly: c.JoinOnly, OldestVersion: roster.OldestVersion, LatestVersion: c.LatestVersion,
		ConfirmsFrom: roster.FourthVersion,
		Founded: func(members []roster.ID) {
			if c.Clock != nil {
				c.Clock.Found(members)
			}
		},
	}, n.disk)
	return err
}

func catchFailure(fail func(error)) {
	switch cause := recover().(type) {
	case nil:
	case core.Failure:
		fail(cause)
	default:
		panic(cause)
	}
}

// inspect runs f with the core to itself, unless the server has stopped.
func (n *Node) inspect(f func(*core.Node)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer catchFailure(n.fail)
	if n.life.Err() == nil {
		f(n.core)
	}
}

// with is inspect for an f that may give the core work. It hands that out at once: on a busy server,
// waking another goroutine to do so can take longer than a packet does to cross the network.
func (n *Node) with(f func(*core.Node)) {
	n.inspect(func(c *core.Node) {
		f(c)
		n.flush(c)
	})
}

// gatherFor is how long a proposal waits for those of other groups, with which it can share a packet and a sync.
const gatherFor = 300 * time.Microsecond

// flushSoon needs the core held.
func (n *Node) flushSoon() {
	if !n.gathering {
		n.gathering = true
		n.gatherer.Reset(gatherFor)
	}
}

// flushNow is for a timer's own goroutine, which need not wake the node's.
func (n *Node) flushNow() { n.inspect(n.flush) }

func unsetTimer(f func()) *time.Timer {
	t := time.AfterFunc(time.Hour, f)
	t.Stop()
	return t
}

// nudge has the node's loop go round once more.
func (n *Node) nudge() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

// trustAfter is how long TrustDisk waits, so that servers that are up are still heard.
const trustAfter = 3 * time.Second

func (n *Node) run() {
	ticker := time.NewTicker(core.TickEvery)
	defer ticker.Stop()
	var trust <-chan time.Time
	if n.cfg.TrustDisk {
		trust = time.After(trustAfter)
	}
	for {
		n.flushNow()
		select {
		case <-n.wake:
		case <-ticker.C:
			n.inspect(n.tick)
		case <-trust:
			n.Trust()
		case <-n.life.Done():
			return
		}
	}
}

// flush passes new reads to the core, and hands out its work. It never blocks.
func (n *Node) flush(c *core.Node) {
	n.admitReaders(c)
	if n.gathering {
		n.gathering = false
		n.gatherer.Stop()
	}
	work := n.flushPaced(c)
	n.publish(c)
	if len(work.Writes) > 0 { // the note is kept only before a write
		n.renewNote(c)
	}
	for _, id := range work.Stirred {
		n.Group(id).renewView(c)
	}
	for _, p := range work.Packets {
		n.dispatch(c, p)
	}
	n.writes.push(work.Writes...)
	for _, t := range work.Tasks {
		n.Group(t.Group).tasks.push(t)
	}
	for _, r := range work.Reads {
		n.Group(r.Group).release(c, r.Ticket)
	}
	for _, p := range work.Snapshots {
		n.workers.Go(func() { n.sendSnapshot(p) })
	}
}

// publish starts the groups that are new, and copies what callers may read without the core.
func (n *Node) publish(c *core.Node) {
	for id := len(n.groups.All()); id <= c.Roster().Shards(); id++ {
		g := newGroup(n, GroupID(id))
		n.groups.Add(g)
		n.workers.Go(g.runTasks)
	}
	n.roster.Store(c.Roster())
	n.members.Store(c.Members())
	n.genesis.Store(c.Genesis())
	n.version.Store(int64(c.Version()))
}

// flushPaced lets a large catalog's leader confirm reads only so often.
func (n *Node) flushPaced(c *core.Node) core.Work {
	wait := roundEvery - time.Since(n.lastRound)
	c.Pace(wait > 0)
	work := c.Flush()
	if work.Round && wait > 0 {
		n.pacer.Reset(wait)
	} else if work.Round {
		n.lastRound = time.Now()
	}
	return work
}

func (n *Node) runWrites() {
	var noted noteAttempt
	for writes := range n.writes.batches(n.life) {
		noted = n.keepNote(noted) // first, so that no disk knows of members that the note lacks
		began := time.Now()
		err := core.Save(n.disk, writes)
		if r := n.roster.Load(); err == nil && (len(r.Servers) == 1 || r.Replicas == 1) { // no other server could tell what is missing here
			err = n.disk.SyncReceipts()
		}
		if err != nil {
			n.fail(err)
			return
		}
		took := time.Since(began)
		n.with(func(c *core.Node) {
			n.reach.Synced(took)
			c.Written(writes)
		})
	}
}

// Group returns the catalog or a shard.
func (n *Node) Group(id GroupID) *Group { return n.groups.At(int(id)) }

// Shards returns how many the cluster is known to have. That is Config.Shards until it is found, and only rises from then on.
// It covers all that the catalog here has applied.
func (n *Node) Shards() int { return n.roster.Load().Shards() }

// FirstShards returns how many it had before it first grew.
func (n *Node) FirstShards() int { return n.roster.Load().FirstShards() }

// Losses returns the latest accepted loss of each shard that has had one. It covers all that the catalog here has applied, and is read-only.
func (n *Node) Losses() []roster.Loss { return n.roster.Load().Losses }

// Names returns those of the cluster's members.
func (n *Node) Names() []string { return n.roster.Load().Names() }

// Extent returns the index of the catalog's configuration, and how many servers it has. Cluster must be known.
func (n *Node) Extent() (index uint64, servers int) {
	m := n.members.Load()
	return m.Index, len(m.Roster.Servers)
}

// Status describes the cluster as this server sees it.
func (n *Node) Status() Status {
	s := Status{Name: n.cfg.Name, Advice: "This server is stopping.", Groups: core.WaitingGroups(n.Shards())}
	n.inspect(func(c *core.Node) {
		n.publish(c) // so that every group in it can be used
		s = c.Status()
	})
	return s
}

// Up names the servers that were heard in the last second or two, and this one.
func (n *Node) Up() (names []string) {
	n.inspect(func(c *core.Node) {
		names = slices.DeleteFunc(c.Roster().Names(), func(name string) bool { return !c.Up(name) })
	})
	return names
}

// Version returns the cluster version whose rules may be used. It only rises.
func (n *Node) Version() int { return int(n.version.Load()) }

// Lineage returns a number that each restore changes, if this server knows its cluster yet.
func (n *Node) Lineage() (lineage uint64, known bool) {
	if genesis := n.genesis.Load(); genesis != nil {
		return genesis.Lineage, true
	}
	return 0, false
}

// Cluster returns the cluster's id, or zero if it is not known yet, and whether it began from a backup.
func (n *Node) Cluster() (id uint64, restored bool) {
	if genesis := n.genesis.Load(); genesis != nil {
		return genesis.Cluster, genesis.Restored
	}
	return 0, false
}

// Source returns the cluster that this one was restored from, if that is known.
func (n *Node) Source() roster.Source {
	if genesis := n.genesis.Load(); genesis != nil {
		return genesis.Source
	}
	return roster.Source{}
}

// ReceivedBytes returns the size of all packets and beacons that have come.
func (n *Node) ReceivedBytes() uint64 { return n.received.Load() }

// DiskBytes returns the size of the server's data.
func (n *Node) DiskBytes() uint64 { return n.disk.Bytes() }

// Address returns the base URL at which this server reaches another, or "" if it knows none.
func (n *Node) Address(name string) (address string) {
	n.inspect(func(c *core.Node) { address = n.address(c, name) })
	return address
}

func (n *Node) address(c *core.Node, name string) string {
	known := cmp.Or(n.cfg.Peers[name], c.Address(name))
	if known != "" && n.cfg.Locate != nil {
		return n.cfg.Locate(name)
	}
	return strings.TrimSuffix(known, "/")
}

// Trust ends the wait for servers that have not answered since this one started. The operator vouches
// that the disk is the one it last ran with; if it is not, acknowledged data may be lost.
func (n *Node) Trust() { n.with((*core.Node).Trust) }

// HearDamaged ends the wait for a server that cannot start because its disk is damaged, if only a minority has lost data.
func (n *Node) HearDamaged(name string) { n.with(func(c *core.Node) { c.HearDamaged(name) }) }

// IsDamage reports whether Open failed because a stored file is wrong or missing.
func IsDamage(err error) bool { return disk.IsDamage(err) }

// Failed is closed when the server cannot go on, because of its disk above all. The process should then exit.
func (n *Node) Failed() <-chan struct{} { return n.failed.Done() }

// Err says why Failed was closed, and is nil until then.
func (n *Node) Err() error { return context.Cause(n.failed) }

// Close hands this server's groups to others and stops. The Handler must still be served meanwhile.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.with((*core.Node).Stop)
	ctx, cancel := context.WithTimeout(n.life, handoverLimit)
	defer cancel()
	_ = n.await(ctx, func(c *core.Node) bool { return !c.HandingOver() }) // if it fails, the others hold an election
	n.end()
	closed := make(chan error, 1)
	go func() {
		n.inspect(nil) // no worker is started after this
		n.workers.Wait()
		for kind := range traffics {
			n.transports[kind].CloseIdleConnections()
			n.relays[kind].CloseIdleConnections()
		}
		n.seal()
		closed <- n.disk.Close()
	}()
	select {
	case err := <-closed:
		return cmp.Or(n.Err(), err)
	case <-n.Failed():
		return n.Err()
	case <-time.After(closeLimit):
		n.cfg.Log.Warn("stopping with the disk still in use; all that was acknowledged is on it")
		return nil
	}
}

// seal needs every worker to have ended.
func (n *Node) seal() {
	if n.Err() != nil {
		return
	}
	if last := n.core.Seal(); last != nil {
		if err := core.Save(n.disk, last); err != nil {
			n.cfg.Log.Warn("cannot note that this stop was clean, so the next start is like one after a crash", "error", err)
		}
	}
}

// await polls until done says so. It is for rare operations.
func (n *Node) await(ctx context.Context, done func(*core.Node) bool) error {
	for {
		var ok bool
		if n.with(func(c *core.Node) { ok = done(c) }); ok {
			return nil
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		case <-n.life.Done():
			return ErrStopped
		}
	}
}
