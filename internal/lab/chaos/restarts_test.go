package chaos

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
)

func TestWithOneOfThreeDeadTheOthersMayRestartCleanly(t *testing.T) {
	s := newSteady(1, 3, time.Millisecond)
	s.servers[0].crash()
	s.runFor(4 * time.Second)
	for _, server := range []*server{s.servers[1], s.servers[2], s.servers[2], s.servers[1]} {
		server.seal()
		server.start()
		if s.runFor(6 * time.Second); s.pause > 3*time.Second || len(s.result.Broken) > 0 {
			t.Fatalf("when %s restarted, writes paused for %v. %v", server.name, s.pause, s.result)
		}
	}
}

func TestOnlyTheLatestDiskIsVouchedForAndOnlyByItsWitness(t *testing.T) {
	for name, story := range map[string]func(s *steady, dead, second, third *server){
		"a crash": func(_ *steady, _, second, _ *server) { second.crash() },
		"a sealed disk that has run since": func(s *steady, _, second, _ *server) {
			second.seal()
			second.start()
			s.runFor(5 * time.Second)
			second.seal()
			second.disk = second.copies[0]
		},
		"another witness": func(s *steady, _, second, third *server) {
			second.seal()
			s.net.cuts = nil
			third.crash()
		},
		"one of two witnesses": func(s *steady, dead, second, _ *server) {
			s.net.cuts = nil
			s.runFor(3 * time.Second)
			second.seal()
			dead.crash()
		},
	} {
		for seed := range uint64(4) { // a run from a copy may number itself above the one that it has forgotten, or below
			s := newSteady(seed, 3, time.Millisecond)
			dead, second := s.servers[0], s.servers[1]
			s.cutOff(&cut{inside: []*host{&dead.host}, out: true, in: true}, time.Hour)
			s.runFor(3 * time.Second)
			story(s, dead, second, s.servers[2])
			second.start()
			if s.runFor(4 * time.Second); catalogAt(second).Phase != core.Waiting {
				t.Errorf("with %s, the server is %v", name, catalogAt(second).Phase)
			}
		}
	}
}

func TestWithOneOfThreeDeadRestartsMayFollowAtOnce(t *testing.T) {
	for _, cutShort := range []time.Duration{-1, 0, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 150 * time.Millisecond} {
		s := newSteady(1, 3, time.Millisecond)
		s.servers[0].crash()
		s.runFor(4 * time.Second)
		for i := range 6 {
			server := s.servers[1+i%2]
			if server.seal(); cutShort >= 0 {
				server.start()
				s.runFor(cutShort)
				server.seal()
			}
			server.start()
			for end := s.now + 20*time.Second; !server.life.node.Status().Ready; s.runFor(10 * time.Millisecond) {
				if s.now > end {
					t.Fatalf("after a run of %v, restart %d says: %s", cutShort, i, server.life.node.Status().Advice)
				}
			}
		}
	}
}

func TestAHungDiskShowsAndIsNoWitness(t *testing.T) {
	s := busy(t, 3, 0)
	hung, other := s.servers[2], s.servers[1]
	hung.drag = time.Hour
	if s.runFor(5 * time.Second); !strings.Contains(hung.life.node.Status().Advice, "disk") {
		t.Errorf("it says %q", hung.life.node.Status().Advice)
	}
	other.seal()
	other.start()
	s.await("the other is back", func() bool { return other.life.node.Status().Ready })
}

func TestASlowDiskIsNotCalledHung(t *testing.T) {
	s := busy(t, 3, 0)
	slow := s.servers[2]
	slow.drag = 2 * time.Second
	for range 200 {
		if s.runFor(100 * time.Millisecond); strings.Contains(slow.life.node.Status().Advice, "has not finished a write") {
			t.Fatalf("it finishes one every 2 s, and says %q", slow.life.node.Status().Advice)
		}
	}
}
