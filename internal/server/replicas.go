package server

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/growing"
	"changewatch.dev/changewatch/internal/replica/horizon"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/clock"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

// quorumWait is how long a call waits for a quorum before it is refused. It outlasts an election.
const quorumWait = 4 * time.Second

// replicas is this server's copies of the catalog and the shards, with the cluster clock that they set.
// It implements query.Store.
type replicas struct {
	node    *replica.Node
	peers   *link.Net
	streams *http.Client
	started time.Time
	uptime  func() time.Duration
	upSince time.Duration // of the machine, at that time
	clock   *clock.Clock
	catalog *catalogReplica
	// shards may have more than the cluster, if this server's settings do. Those stay idle.
	shards growing.List[*shardReplica]
	// opened is told of each before anything can use it.
	opened func(*shardReplica)
	// probedAt is a recent route.Time at which some shard here heard from a prober.
	probedAt atomic.Int64
	// began is the wall clock at the start, and resumed the route.Time of the latest entry from before that.
	began   route.Time
	resumed atomic.Int64

	// closing is held for reading by every query, so that none is in the rows when the disk closes.
	closing sync.RWMutex
	closed  bool
	// catalogRows does the same for the catalog, which may be taken while a shard is held.
	catalogRows latch
}

// member is this server's place in one Raft group. It implements replica.Observer.
type member struct {
	all   *replicas
	group *replica.Group
	// logged returns the machine's time. The machine must be still.
	logged func() route.Time
	// term is the latest in which this server led, and elected is signalled when it changes.
	term    atomic.Pointer[term]
	elected chan struct{}
}

type catalogReplica struct {
	member
	state   *catalog.State
	horizon horizon.Latest
}

type shardReplica struct {
	member
	index   int
	state   *shard.State
	horizon horizon.Horizon
	// freshAt is the latest route.Time at which state was found to be up to date.
	freshAt atomic.Int64
}

// term is one spell as a group's leader. Its context ends with it.
type term struct {
	number uint64
	ctx    context.Context
	end    context.CancelFunc
}

func (t *term) live() bool { return t != nil && t.ctx.Err() == nil }

func openReplicas(cfg Config, peers *link.Net, locked func(waited, held time.Duration), opened func(*shardReplica)) (*replicas, error) {
	r := &replicas{peers: peers, streams: streamClient(cfg), started: time.Now(), uptime: cfg.Uptime, upSince: cfg.Uptime(), opened: opened}
	r.began = route.TimeOf(cfg.WallClock())
	r.clock = clock.New(r.mono, cfg.WallClock, cfg.Log)
	r.clock.DoubtLone()
	r.clock.AwaitLog(cfg.key == nil)
	rc := cfg.replicaConfig()
	rc.Client, rc.Machine, rc.Clock, rc.Locked = r.streams, r.machine, r.clock, locked
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	rc.NoteFile = filepath.Join(dir+".members", "members.json") // beside the directory, so as to outlive it
	if r.node, err = replica.Open(rc); err != nil {
		return nil, err
	}
	peers.Way = r.node.Way
	r.tendClock()
	return r, nil
}

// restore returns the cluster's id if it began from a backup, and otherwise zero.
func (r *replicas) restore() uint64 {
	if id, restored := r.node.Cluster(); restored {
		return id
	}
	return 0
}

func (c Config) replicaConfig() replica.Config {
	urls, net := map[string]string{}, link.New(c.peerTLS, c.Dial)
	locate := func(address string) string { return net.URL(address, "") }
	for _, address := range c.Peers {
		urls[address] = locate(address)
	}
	return replica.Config{
		Dir: c.Dir, Name: c.Advertise, Peers: urls, Locate: locate, Shards: c.Shards, Replicas: c.Replicas,
		JoinOnly:  !c.mayFound(),
		TrustDisk: c.TrustDisk, KeepLineage: c.KeepCredentials, Log: c.Log, FS: c.fs, LatestVersion: c.LatestVersion,
	}
}

// streamClient carries Raft's streams, on connections that no query shares.
func streamClient(cfg Config) *http.Client {
	t := &http.Transport{DialContext: cfg.Dial, TLSClientConfig: cfg.peerTLS.Clone(), HTTP2: replica.HTTP2(), Protocols: new(http.Protocols)}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: t}
}

func (r *replicas) machine(g *replica.Group) (kv.Machine, replica.Observer) {
	if g.ID() == replica.Catalog {
		c := &catalogReplica{state: catalog.New()}
		c.join(r, g, c.state.Now)
		r.catalog = c
		return catalogMachine{c.state, &r.catalogRows}, c
	}
	s := &shardReplica{index: int(g.ID() - replica.Shard(0)), state: shard.New(), horizon: horizon.Horizon{Span: shard.UnheardAfter}}
	s.state.Unwatched = true
	s.join(r, g, s.state.Now)
	r.shards.Add(s)
	r.opened(s)
	return s.state, s
}

func (r *replicas) close() error {
	r.closing.Lock()
	r.closed = true
	r.closing.Unlock()
	r.catalogRows.shut()
	err := r.node.Close()
	r.catalog.Lead(0)
	for _, s := range r.shards.All() {
		s.member.Lead(0)
	}
	r.streams.CloseIdleConnections()
	return err
}

func (m *member) join(all *replicas, g *replica.Group, logged func() route.Time) {
	m.all, m.group, m.logged, m.elected = all, g, logged, make(chan struct{}, 1)
}

func (m *member) Applied(_, _ any) { m.witness() }

func (s *shardReplica) Applied(outcome, tag any) {
	if then, _ := tag.(onApply); then != nil {
		then(outcome)
	}
	for _, chore := range outcome.(shard.Outcome).Chores {
		go chore()
	}
	s.witness()
	if now := s.state.Now(); slices.ContainsFunc(s.state.VPs(), func(vp *shard.VantagePoint) bool { return now.Sub(vp.Heard) < shard.UnheardAfter }) {
		s.all.probedAt.Store(max(int64(now), s.all.probedAt.Load()))
	}
}

func (s *shardReplica) Lead(number uint64) {
	s.state.Unwatched = number == 0
	s.member.Lead(number)
}

func (m *member) Lead(number uint64) {
	if last := m.term.Load(); last != nil {
		last.end()
	}
	if number == 0 {
		return
	}
	m.noteResumed()
	m.witness()
	m.all.clock.Leads()
	t := &term{number: number}
	t.ctx, t.end = context.WithCancel(context.Background())
	m.term.Store(t)
	select {
	case m.elected <- struct{}{}:
	default:
	}
}

func (m *member) read(f func()) {
	m.group.RLock()
	defer m.group.RUnlock()
	f()
}

func (m *member) notLeader() error {
	name, _ := m.group.Leader()
	return link.NotLeader(name)
}

func (r *replicas) mono() lease.Mono { return r.uptime() - r.upSince }

func (r *replicas) witness(t route.Time) { r.clock.Witness(t) }

func (r *replicas) now() lead.Now {
	mono := r.mono()
	return lead.Now{Time: r.clock.Now(mono), Mono: mono}
}

func (r *replicas) Now() route.Time { return r.now().Time }

// probing reports whether probers have lately been at work.
func (r *replicas) probing() bool {
	return r.Now() < route.Time(r.probedAt.Load()).Add(shard.UnheardAfter)
}

func (r *replicas) Lineage() (uint64, bool) { return r.node.Lineage() }

func (r *replicas) Mixed() bool { return r.node.Version() < roster.FourthVersion }

func (r *replicas) Shards() int { return r.node.Shards() }

func (r *replicas) FirstShards() int { return r.node.FirstShards() }

func (r *replicas) CatalogAge() time.Duration { return r.mono() - r.catalog.horizon.Moment() }

func (r *replicas) Judged(index int) route.Time {
	now := r.now()
	return r.shards.At(index).horizon.Now(now.Mono, now.Time)
}

// watchHorizon reads a group even while nobody asks about it, so that its first answer after a lull can be current.
func watchHorizon(ctx context.Context, fresh func(context.Context) (route.Time, error)) {
	for ticks := time.Tick(horizon.Every); ; {
		_, _ = fresh(ctx) // without a quorum there is nothing to note
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (r *replicas) Catalog(read func(*catalog.State)) {
	r.catalog.read(func() { read(r.catalog.state) })
}

func (r *replicas) Shard(index int, read func(*shard.State) error) (err error) {
	r.closing.RLock()
	defer r.closing.RUnlock()
	if r.closed {
		return errStopping
	}
	s := r.shards.At(index)
	s.read(func() {
		if err = query.ErrElsewhere; !s.group.Receded() && (s.state.Version() > 0 || s.group.Hosted()) {
			err = read(s.state)
		}
	})
	return err
}

func (r *replicas) Remote(index int) string {
	if r.shards.At(index).group.Serves() {
		return ""
	}
	name, _ := r.shards.At(index).group.Leader()
	return name
}

func (r *replicas) HeldBy(server string, index int) bool {
	for holder := range strings.SplitSeq(r.shards.At(index).group.Holders(), ",") {
		if holder == server {
			return true
		}
	}
	return false
}

// byCall puts together the shards that are not here and have the same leader, so that they can share a call. The others stand alone.
func (r *replicas) byCall(shards int) (sets [][]int) {
	led := map[string][]int{}
	for i, s := range r.shards.All()[:shards] {
		if leader, known := s.group.Leader(); known && !s.group.Hosted() {
			led[leader] = append(led[leader], i)
		} else {
			sets = append(sets, []int{i})
		}
	}
	return slices.AppendSeq(sets, maps.Values(led))
}

func (r *replicas) Helpers(index int) []string { return r.shards.At(index).group.Able() }

func (r *replicas) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	if call.To != "" {
		return forwardRead.Call(ctx, r.peers, call.To, call)
	}
	return atLeader(ctx, &r.shards.At(call.Parts[0].Shard).member, func(ctx context.Context, leader string) (*query.Reply, error) {
		return forwardRead.Call(ctx, r.peers, leader, call)
	})
}

var errStopping = unavailable("the server is stopping")

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

func unavailable(format string, args ...any) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(format, args...))
}

func refused(format string, args ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, args...))
}
