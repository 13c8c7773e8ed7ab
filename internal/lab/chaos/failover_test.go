package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// steady is a settled cluster of full width, with a write to each group every 100 ms. Its times are simulated.
type steady struct {
	*sim
	written []time.Duration // when each group last acknowledged one
	pause   time.Duration   // the longest that any went without
}

func newSteady(seed uint64, servers int, roundTrip time.Duration) *steady {
	s := &steady{sim: newSim(Plain, seed, 16, nil), written: make([]time.Duration, 17)}
	s.net.latency, s.limits = roundTrip/2, core.DefaultLimits
	for range servers {
		s.after(nil, s.upTo(time.Second), s.addServer().start)
	}
	s.every(nil, 100*time.Millisecond, func() {
		for id := range roster.Group(len(s.written)) {
			s.pause = max(s.pause, s.now-s.written[id])
			for _, r := range s.leaders(id) {
				r.propose(r.term, make([]byte, 8), func(_ any, known bool) {
					if known {
						s.written[id] = s.now
					}
				})
			}
		}
	})
	s.runFor(8 * time.Second)
	s.pause = 0
	return s
}

// imbalance is the difference between the most and the fewest shards that a running server leads.
func (s *steady) imbalance() int {
	var led []int
	for _, server := range s.servers {
		if server.life != nil {
			led = append(led, len(slices.DeleteFunc(slices.Clone(server.life.replicas[1:]), func(r *replica) bool { return r.term == 0 })))
		}
	}
	return slices.Max(led) - slices.Min(led)
}

func eachCluster(t *testing.T, test func(*testing.T, *steady)) {
	for _, servers := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{500 * time.Microsecond, 80 * time.Millisecond} {
			t.Run(fmt.Sprint(servers, " servers ", roundTrip), func(t *testing.T) {
				t.Parallel()
				s := newSteady(*firstSeed, servers, roundTrip)
				test(t, s)
				if len(s.result.Broken) > 0 {
					t.Error(s.result)
				}
			})
		}
	}
}

func TestLosingAServerPausesLittle(t *testing.T) {
	const lasts = 4 * time.Second
	eachCluster(t, func(t *testing.T, s *steady) {
		victim := s.servers[0]
		for _, fault := range []struct {
			name  string
			limit time.Duration
			cause func()
		}{
			{"kill", 2 * time.Second, func() { s.restartLater(victim, lasts) }},
			{"pause", 2 * time.Second, func() { victim.life.pausedUntil = s.now + lasts }},
			{"partition", 2 * time.Second, func() { s.cutOff(&cut{inside: []*host{&victim.host}, out: true, in: true}, lasts) }},
			{"one way", 2 * time.Second, func() { s.cutOff(&cut{inside: []*host{&victim.host}, out: true}, lasts) }},
			{"hung disk", 5 * time.Second, func() { victim.hungUntil = s.now + lasts + 2*time.Second }},
			{"stalled applier", 5 * time.Second, func() { victim.stalledUntil = s.now + lasts + 2*time.Second }},
			{"stop", 700 * time.Millisecond, func() {
				victim.life.node.Stop()
				s.after(nil, time.Second, func() { s.restartLater(victim, time.Second) })
			}},
		} {
			s.pause = 0
			fault.cause()
			s.runFor(lasts + 7*time.Second)
			t.Logf("%s: %v", fault.name, s.pause.Round(10*time.Millisecond))
			if s.pause > fault.limit || s.imbalance() > 1 {
				t.Errorf("%s: writes paused for %v, and leaders ended %d apart", fault.name, s.pause, s.imbalance())
			}
		}
	})
}

func TestARestartDisturbsOnlyTheGroupsThatTheServerShouldLead(t *testing.T) {
	eachCluster(t, func(t *testing.T, s *steady) {
		victim := s.servers[1]
		led := len(slices.DeleteFunc(slices.Clone(victim.life.replicas), func(r *replica) bool { return r.term == 0 }))
		before := s.result.Counts["elections"]
		victim.crash()
		s.runFor(3 * time.Second)
		if s.imbalance() > 2 {
			t.Errorf("the survivors' leaders are %d apart", s.imbalance())
		}
		victim.disk = newDisk()
		victim.start()
		s.runFor(8 * time.Second)
		if elections := s.result.Counts["elections"] - before; elections != 2*led || s.unready() != "" {
			t.Errorf("%d elections for a server that led %d groups. %s", elections, led, s.unready())
		}
	})
}

func TestAServerLeadsNothingUntilItHasCaughtUpInEveryGroup(t *testing.T) {
	s := newSteady(1, 3, time.Millisecond)
	victim, last := s.servers[1], roster.Group(len(s.written)-1)
	leads := func() bool {
		return slices.ContainsFunc(victim.life.replicas, func(r *replica) bool { return r.term != 0 })
	}
	victim.crash()
	s.runFor(3 * time.Second)
	victim.disk = newDisk()
	s.net.censor = func(_, to *server, p *core.Packet) bool { return to != victim || p.Lane != 1+int(last) }
	victim.start()
	if s.runFor(8 * time.Second); leads() {
		t.Error("it leads while it lacks one group's log")
	}
	s.net.censor = nil
	if s.runFor(8 * time.Second); !leads() || s.imbalance() > 1 {
		t.Errorf("leaders ended %d apart", s.imbalance())
	}
}

// A server with the longest log must win the election, however much of that log it has yet to apply.
func TestALeaderThatIsSlowToApplyHandsOver(t *testing.T) {
	s := newSteady(1, 3, time.Millisecond)
	paused, slow, fit := s.servers[0], s.servers[1], s.servers[2]
	// Raft lets only a few messages' worth of entries wait for the applier.
	s.limits.MessageBytes = 100
	slow.crash()
	slow.stalledUntil = s.now + time.Hour
	slow.start()
	s.runFor(10 * time.Second)

	s.net.censor = func(from, to *server, p *core.Packet) bool { return from != paused || to != fit || p.Lane == 0 }
	s.runFor(300 * time.Millisecond)
	paused.life.pausedUntil, s.net.censor, s.pause = s.now+15*time.Second, nil, 0
	if s.runFor(time.Minute); s.pause > 5*time.Second {
		t.Errorf("writes paused for %v", s.pause)
	}
	answered := 0
	for _, r := range fit.life.replicas {
		r.read(func() { answered++ })
	}
	if s.runFor(time.Second); answered < len(s.written) {
		t.Errorf("%d of %d groups answer a read", answered, len(s.written))
	}
}

func TestACopyThatLagsSaysSoUntilItHasCaughtUp(t *testing.T) {
	s := newSteady(1, 3, time.Millisecond)
	slow, fit := s.servers[1], s.servers[2]
	lagging := func(at *server) (n int) {
		for id := range s.written {
			if at.life.node.Lags(roster.Group(id)) {
				n++
			}
		}
		return n
	}
	slow.crash()
	slow.stalledUntil = s.now + 10*time.Second
	slow.start()
	if s.runFor(5 * time.Second); lagging(slow) != len(s.written) || lagging(fit) != 0 || len(fit.life.node.Able(1)) != 1 {
		t.Errorf("%d groups lag where none is loaded, and %d elsewhere; %v can help", lagging(slow), lagging(fit), fit.life.node.Able(1))
	}
	if s.runFor(time.Minute); lagging(slow) != 0 || len(fit.life.node.Able(1)) != 2 {
		t.Errorf("%d groups still lag, and %v can help", lagging(slow), fit.life.node.Able(1))
	}
}
