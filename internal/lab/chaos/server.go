package chaos

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/horizon"
	"changewatch.dev/changewatch/internal/replica/reach"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
)

// dawn is the true time at which every run begins.
var dawn = route.TimeOf(time.Date(2030, time.January, 1, 23, 59, 30, 0, time.UTC))

const usualSync = 5 * time.Millisecond

// server is a machine. It does in simulated time what package replica does with goroutines.
type server struct {
	host
	sim  *sim
	disk *disk
	life *life // nil while it is down

	// peers, if set, are all that its settings name.
	peers  []*server
	copies []*disk // of its disk at earlier times
	// forgetful is set from the loss of a disk until the server has made it good.
	forgetful bool
	removed   bool
	buried    bool // it never starts again
	clockStep time.Duration
	// installed is the latest cluster version of its build, and oldest the earliest that it can work under.
	installed, newestInstalled, oldest int
	// slow is what package reach would make of its distance, or of its drag, which is added to each sync.
	slow bool
	drag time.Duration
	// syncTime and applyTime are the longest that a write and a task take.
	syncTime, applyTime time.Duration
	hungUntil           time.Duration // no write ends sooner
	stalledUntil        time.Duration // nor any task
}

// life is one run of a server's process.
type life struct {
	process
	*server
	node     *core.Node
	reach    *reach.Map
	replicas []*replica
	born     time.Duration
	clock    *lease.Clock
	// catalogRead is when its copy of the catalog was last up to date.
	catalogRead horizon.Latest
	// reports holds when each server's came, and reporters when the latest of its runs that sent one began.
	reports   map[*server][]time.Duration
	reporters map[*server]time.Duration

	// slowUntil is when the last write that a fault has slowed will end.
	slowUntil       time.Duration
	flushing        bool
	waiting, saving []*core.Write
}

func (s *sim) addServer() *server {
	added := &server{host: host{name: fmt.Sprint("s", len(s.servers))}, sim: s, disk: newDisk(), installed: s.newest, newestInstalled: s.newest}
	added.recoverSpeed()
	s.servers = append(s.servers, added)
	return added
}

func (s *server) recoverSpeed() { s.syncTime, s.applyTime = usualSync, time.Millisecond }

func (s *sim) members() []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(s *server) bool { return s.removed })
}

func (s *sim) serverOf(id roster.ID) *server {
	for _, server := range s.servers {
		if roster.IDOf(server.name) == id {
			return server
		}
	}
	return nil
}

func (s *server) start() {
	if s.life != nil || s.buried {
		return
	}
	sim := s.sim
	sim.say("%s starts", s.name)
	saved, err := store.ReadServer(s.disk)
	check(err)
	peers := map[string]string{s.name: s.name}
	for _, other := range sim.servers {
		// An empty server must be told of one that has the data, or it is being asked to found a cluster.
		if s.peers == nil && (!other.removed || saved == nil || saved.Genesis == nil) || slices.Contains(s.peers, other) {
			peers[other.name] = other.name
		}
	}
	l := &life{server: s, born: sim.now, reach: reach.New(roster.IDOf(s.name)), reports: map[*server][]time.Duration{}, reporters: map[*server]time.Duration{}}
	l.clock = lease.NewClock(dawn.Add(sim.now+s.clockStep), l.mono())
	l.node, err = core.Open(core.Config{
		Name: s.name, Peers: peers, Shards: sim.firstShards, Replicas: sim.replicas, Seed: sim.rand.Uint64(), Limits: sim.limits, Log: s.logger(),
		JoinOnly: sim.keyAges && len(sim.logs[roster.Catalog].leaders) > 0, OldestVersion: s.oldest, LatestVersion: s.installed,
		ConfirmsFrom: sim.confirmsFrom,
	}, s.disk)
	if err != nil && saved.Version > s.installed {
		s.refuse(err)
		return
	}
	check(err)
	for id := range roster.Group(sim.shards + 1) {
		l.replicas = append(l.replicas, newReplica(l, id))
	}
	s.life, s.running = l, &l.process
	sim.every(&l.process, core.TickEvery, l.tick)
	l.flushSoon()
}

func (s *server) logger() *slog.Logger {
	if s.sim.story == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// Write puts a log line into the story, without its real time.
func (s *server) Write(line []byte) (int, error) {
	_, message, _ := bytes.Cut(bytes.TrimSpace(line), []byte("msg="))
	s.sim.say("%s: %s", s.name, message)
	return len(line), nil
}

// crash cuts the power. The write under way may or may not have reached the disk.
func (s *server) crash() {
	l := s.life
	if l == nil {
		return
	}
	s.sim.say("%s crashes", s.name)
	if s.sim.chance(0.3) {
		check(core.Save(s.disk, l.saving))
	}
	s.disk = s.disk.afterPowerLoss(pick(s.sim, 0, s.sim.rand.IntN(len(s.disk.unsynced)+1)))
	l.dead, s.life, s.running = true, nil, nil
}

func (l *life) mono() lease.Mono { return l.sim.now - l.born }

func (l *life) tick() {
	if l.sim.beacons {
		l.sendBeacons()
	}
	l.node.SetSlow(l.slow)
	l.node.Tick()
	l.checkLosses()
	l.flushSoon()
}

// flushSoon must follow each call that may give the node work.
func (l *life) flushSoon() {
	if !l.flushing {
		l.flushing = true
		l.sim.after(&l.process, l.sim.upTo(500*time.Microsecond), l.flush)
	}
}

func (l *life) flush() {
	l.flushing = false
	if err := l.node.TooOld(); err != nil {
		l.refuse(err)
		return
	}
	l.checkVersion()
	work := l.node.Flush()
	reached := l.clock.Now(l.mono())
	for _, p := range work.Packets {
		to := l.sim.serverOf(p.To)
		if censor := l.sim.net.censor; censor != nil && !censor(l.server, to, p) {
			continue
		}
		post(&l.sim.net, &l.host, &to.host, p, func(p *core.Packet) {
			to.life.node.Receive(p)
			if p.Report != nil {
				to.life.heardReport(l, p, reached)
			}
			to.life.flushSoon()
		})
	}
	for _, p := range work.Snapshots {
		l.sim.after(&l.process, l.sim.upTo(300*time.Millisecond), func() { l.sendSnapshot(p) })
	}
	l.waiting = append(l.waiting, work.Writes...)
	l.save()
	for _, t := range work.Tasks {
		l.replicas[t.Group].queue(t)
	}
	for _, r := range work.Reads {
		l.replicas[r.Group].release(r.Ticket)
	}
}

// heardReport takes what a real link carries beside a member's report: its reading of the cluster's clock.
func (l *life) heardReport(from *life, p *core.Packet, reached route.Time) {
	// A straggler from a run that is known to have ended is no sign of life.
	if from.born >= l.reporters[from.server] {
		l.reports[from.server], l.reporters[from.server] = append(l.reports[from.server], l.sim.now), from.born
	}
	if slices.Contains(l.node.Roster().Staying(), p.From) && l.node.Joined(p.Cluster) {
		l.clock.Witness(l.mono(), reached)
	}
}

func (l *life) diskTime(most time.Duration) time.Duration {
	takes := l.sim.upTo(most)
	if l.syncTime > usualSync {
		l.slowUntil = max(l.slowUntil, l.sim.now+takes)
	}
	return takes
}

func (l *life) save() {
	if len(l.saving) > 0 || len(l.waiting) == 0 {
		return
	}
	l.saving, l.waiting = l.waiting, nil
	l.sim.after(&l.process, max(l.drag+l.diskTime(l.syncTime), l.hungUntil-l.sim.now), func() {
		check(core.Save(l.disk, l.saving))
		l.node.Written(l.saving)
		l.saving = nil
		l.flushSoon()
	})
}

func (l *life) sendSnapshot(p *core.Packet) {
	var stream bytes.Buffer
	sent, to := false, l.sim.serverOf(p.To)
	if store.SendSnapshot(&stream, l.disk.View(), p.Messages[0].Group) == nil {
		l.sim.net.send(&l.host, &to.host, func() { sent = to.life.receiveSnapshot(p, &stream) })
	}
	l.sim.after(&l.process, 500*time.Millisecond+2*(l.distance+to.distance), func() {
		l.node.SnapshotSent(p, sent)
		l.flushSoon()
	})
}

func (l *life) receiveSnapshot(p *core.Packet, stream *bytes.Buffer) bool {
	defer l.flushSoon()
	group, wanted := l.node.WantsSnapshot(p)
	if !wanted {
		return false
	}
	rows := store.Rows{Group: group, Generation: store.Generation(l.sim.rand.Uint64())}
	checkpoint, err := rows.ReceiveSnapshot(stream, l.disk)
	check(err)
	l.sim.after(&l.process, l.sim.upTo(300*time.Millisecond), func() {
		l.sim.count("snapshots")
		l.node.ReceiveSnapshot(p, rows, checkpoint)
		l.flushSoon()
	})
	return true
}

// whole reports whether the server has on disk all that it may have forgotten.
func (s *server) whole() bool {
	if s.life == nil || len(s.life.saving)+len(s.life.waiting) > 0 || s.life.flushing {
		return false
	}
	groups := s.life.node.Status().Groups
	return !slices.ContainsFunc(groups, func(g core.GroupStatus) bool {
		return g.Phase == core.Waiting || g.Phase == core.CatchingUp
	})
}
