// Package chaos runs a whole cluster in one goroutine, on simulated clocks, disks and links, while
// faults rain on it, and checks the five promises. The servers' and probers' decision code is the
// product's own. Everything follows from the seed, so a failure replays exactly:
//
//	go test ./internal/lab/chaos -run Seeds -seeds 10000    # seeds 1 to 10,000 of each workload
//	go test ./internal/lab/chaos -run Seeds/product -seed 7 # one of them, with its story
package chaos

import (
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Workload is what the replicated groups are used for.
type Workload string

const (
	// Plain writes numbered entries and reads them back. It is quick, and hard on replication.
	Plain Workload = "plain"
	// Product runs the catalog, shards, planners and probers over a small network whose routes change.
	Product Workload = "product"
	// Members is Plain on a cluster that keeps changing its servers, of which some are slow or distant for good.
	Members Workload = "members"
	// Losses is Plain on a cluster in which all of a shard's servers lose their disks, or die, and the operator accepts that.
	Losses Workload = "losses"
	// Busy is Plain on servers that are short of cores, and that allow for it in each other.
	Busy Workload = "busy"
	// Restarts is Plain on servers that stop cleanly, often while another is away.
	Restarts Workload = "restarts"
	// Upgrades is Plain on servers that are given new releases, and sometimes old ones again.
	Upgrades Workload = "upgrades"
	// Descents is Plain on a cluster that comes to the fourth version, at which each shard's replicas must take one leader's rows.
	Descents Workload = "descents"
	// Growth is Plain, and ProductGrowth is Product, on a cluster that is given more shards.
	Growth        Workload = "growth"
	ProductGrowth Workload = "newcomers"
)

// Promise is something that a run checks.
type Promise string

// The five promises, and what they rest on.
const (
	Saved     Promise = "1: acknowledged data survives"
	Ordered   Promise = "2: no reader goes back in time"
	Budget    Promise = "3: no second is over budget"
	Accounted Promise = "4: every path of a zone is accounted for"
	Fresh     Promise = "5: nothing stale is served as current"
	Agreement Promise = "replicas agree, with one leader a term"
	Recovers  Promise = "the cluster recovers by itself"
)

// The scores of a scenario that compare answers with the true routes.
const (
	WrongCurrent   Promise = "wrong_current"
	RevisedAnswers Promise = "revised_answers"
	FalseUnchanged Promise = "false_unchanged"
	FalseUndone    Promise = "false_undone"
)

const (
	stormLasts = 40 * time.Second
	// calmLasts is how long the cluster gets to put everything right once the faults have ended.
	calmLasts = 90 * time.Second
)

// Result is what came of a run.
type Result struct {
	// Broken holds the first breach of each promise.
	Broken map[Promise]string
	// Counts says how often each thing happened, to show that the run tested something.
	Counts map[string]int
	// Digest differs between runs that did not go exactly alike.
	Digest uint64
}

// workload is the part of a run above replication.
type workload interface {
	machine(roster.Group) kv.Machine
	begin()
	// applied and lead are an Observer's calls. The entry is new if no replica has applied it before.
	applied(r *replica, outcome any, isNew bool)
	lead(r *replica, term uint64)
	// strike causes one of the workload's own faults.
	strike()
	// unfinished says what has yet to be put right after the faults, or returns "".
	unfinished() (Promise, string)
	// encore goes on once all has been put right, and reports whether it did anything.
	encore() bool
	// audit returns a check for each replica, to be run after a read that begins now.
	audit() func(*replica)
}

type sim struct {
	scheduler
	rand     *rand.Rand
	story    io.Writer
	digest   hash.Hash64
	result   Result
	workload workload

	// shards counts those that are still to be added to the firstShards.
	shards, firstShards, replicas int
	keyAges                       bool // the key is new only until the catalog's first election
	beacons                       bool // servers send them, and so give each other grace
	limits                        core.Limits
	servers                       []*server
	net                           network
	logs                          []*agreedLog
	storm                         storm
	// newest is the cluster version of the latest release, and version the latest that has been logged.
	newest, version int
	// foundedAtThird says that its shards must come to be of one descent.
	foundedAtThird bool
	// confirmsFrom is above zero where the cluster goes over from Raft's ReadIndex in mid-run.
	confirmsFrom int
	// suspended holds the planners that are in the middle of a call.
	suspended map[*office]func()
}

// Run plays one seed, and tells what happens to story unless that is nil.
func Run(w Workload, seed uint64, story io.Writer) (result Result) {
	shards := 2
	if w == Growth || w == ProductGrowth {
		shards = grownShards
	}
	s := newSim(w, seed, shards, story)
	defer func() {
		if cause := recover(); cause != nil {
			s.breach(Recovers, "a process crashed: %v\n%s", cause, debug.Stack())
		}
		s.release()
		result = s.result
		result.Digest = s.digest.Sum64() ^ s.rand.Uint64()
	}()
	switch w {
	case Members:
		s.churn()
	case Restarts:
		s.cycle()
	case Upgrades:
		s.rollOut()
	case Descents:
		s.rollToFourth()
	case Growth, ProductGrowth:
		s.expand()
	case Busy:
		s.overwork()
	case Losses:
		s.bereave()
	default:
		s.found([]int{1, 3, 3, 3, 3, 5, 5, 5}[s.rand.IntN(8)])
		s.rage()
	}
	s.runFor(stormLasts)
	s.calm()
	if s.awaitRecovery() && (!s.workload.encore() || s.awaitRecovery()) {
		for _, server := range s.servers {
			server.drag = 0 // a read of a copy takes several of its syncs
		}
		s.auditReplicas()
	}
	return s.result
}

func newSim(w Workload, seed uint64, shards int, story io.Writer) *sim {
	s := &sim{
		rand: rand.New(rand.NewPCG(seed, 0)), story: story, digest: fnv.New64a(), shards: shards, firstShards: shards, suspended: map[*office]func(){},
		result: Result{Broken: map[Promise]string{}, Counts: map[string]int{}}, newest: roster.FirstVersion,
	}
	s.net = network{sim: s, latency: pick(s, 200*time.Microsecond, 2*time.Millisecond, 40*time.Millisecond)}
	// Limits change no answer, and small ones make for many checkpoints and snapshots.
	s.limits = core.Limits{
		CheckpointBytes: pick(s, 500, 5000, 1<<20), CheckpointTicks: pick(s, 5, 50, 3000),
		KeepTicks: pick(s, 0, 10, 100), CacheBytes: pick(s, 0, 1<<20), MessageBytes: pick(s, 500, 1<<20),
	}
	for range s.shards + 1 {
		s.logs = append(s.logs, &agreedLog{leaders: map[uint64]*life{}})
	}
	if w == Product || w == ProductGrowth {
		s.workload = &product{sim: s}
	} else {
		s.workload = &plain{sim: s}
	}
	return s
}

// found starts the servers, a little apart, and the workload.
func (s *sim) found(servers int) {
	if servers == 5 && s.chance(0.3) {
		s.replicas = 3
	}
	for range servers {
		s.addServer()
	}
	s.say("%d servers, replicas %d, latency %v, %+v", servers, s.replicas, s.net.latency, s.limits)
	for _, server := range s.servers {
		s.after(nil, s.upTo(time.Second), server.start)
	}
	s.workload.begin()
}

func (s *sim) awaitRecovery() bool {
	var promise Promise
	var why string
	for end := s.now + calmLasts; s.now < end; s.runFor(time.Second) {
		if promise, why = Recovers, s.unready(); why == "" {
			if promise, why = s.workload.unfinished(); why == "" {
				return true
			}
		}
	}
	s.breach(promise, "%v after the last fault: %s", calmLasts, why)
	return false
}

func (s *sim) unready() string {
	for _, server := range s.members() {
		if server.life == nil || max(server.life.pausedUntil, server.life.slowUntil) > s.now {
			return server.name + " is still under a fault"
		}
		if status := server.life.node.Status(); !status.Ready || status.Moving > 0 || status.Version < s.newest || len(status.Groups) <= s.shards {
			return fmt.Sprintf("%+v", status)
		}
	}
	return s.mixedDescents()
}

// auditReplicas reads every copy of every group, and checks it against all that was acknowledged.
func (s *sim) auditReplicas() {
	check, waiting := s.workload.audit(), 0
	for _, server := range s.members() {
		for _, r := range server.life.replicas {
			if r.read(func() { check(r); waiting--; s.count("replicas audited") }) {
				waiting++
			}
		}
	}
	for end := s.now + 10*time.Second; waiting > 0 && s.now < end; {
		s.runFor(core.TickEvery)
	}
	if waiting > 0 {
		s.breach(Recovers, "%d replicas did not answer a read", waiting)
	}
}

func (s *sim) breach(p Promise, format string, args ...any) {
	if _, already := s.result.Broken[p]; !already {
		s.result.Broken[p] = fmt.Sprintf("at %v: ", s.now) + fmt.Sprintf(format, args...)
		s.say("BROKEN, %s: %s", p, s.result.Broken[p])
	}
}

func (s *sim) say(format string, args ...any) {
	if s.story != nil {
		_, _ = fmt.Fprintf(s.story, "%8.3f %s\n", s.now.Seconds(), fmt.Sprintf(format, args...)) // it is only a story
	}
}

func (s *sim) count(what string) { s.result.Counts[what]++ }

func (s *sim) chance(p float64) bool { return s.rand.Float64() < p }

func (s *sim) upTo(d time.Duration) time.Duration { return time.Duration(s.rand.Int64N(int64(d) + 1)) }

func pick[T any](s *sim, options ...T) T { return options[s.rand.IntN(len(options))] }

// String lists the breaches.
func (r Result) String() (text string) {
	for _, p := range slices.Sorted(maps.Keys(r.Broken)) {
		text += fmt.Sprintf("promise %q broken %s\n", p, r.Broken[p])
	}
	return text
}
