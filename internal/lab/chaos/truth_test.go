package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestARoundLastsWhileTheLinkIsAsItSays(t *testing.T) {
	for _, failure := range []bool{true, false} {
		for _, down := range []bool{true, false} {
			p := &product{world: world{linkDown: down}}
			e := &event.Event{Example: event.Sighting{Old: world{linkDown: !failure}.route(0, 0), New: world{linkDown: failure}.route(0, 0)}}
			r := &roundRecord{event: e, reported: map[path]time.Duration{{"vp0", destination(0)}: time.Second}}
			if got := p.lasts(r); got != (failure == down) {
				t.Errorf("of a failure: %v; the link is down: %v; it lasts: %v", failure, down, got)
			}
		}
	}
}

func TestServersThatShareNoShardShareTheClock(t *testing.T) {
	s := busy(t, 6, 3)
	ahead := s.servers[5]
	ahead.clockStep = 10 * time.Minute
	ahead.crash()
	ahead.start()
	s.runFor(5 * time.Second)
	for _, server := range s.servers {
		if behind := ahead.life.clocks().Time.Sub(server.life.clocks().Time); behind > time.Second {
			t.Errorf("%s is %v behind", server.name, behind)
		}
	}
}
