package maintenance

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/server/wire"
)

// The work moves three paths, which are too few for an event, and they stay away.
func TestAWindowCountsTheFewPathsThatItLeavesOnADetour(t *testing.T) {
	home, round, far := []int{2, 3, 4, 5, 6, 7, 8, 99}, []int{2, 13, 4, 5, 6, 7, 8, 99}, []int{2, 13, 14, 15, 16, 17, 18, 99}
	for name, c := range map[string]struct {
		crossing       int
		way            []int
		away, presumed uint32
	}{
		"round the work":              {20, round, 3, 0},
		"round busy work":             {900, round, 3, 0},
		"by another route":            {20, far, 3, 0},
		"as a few do every day":       {900, far, 0, 3},
		"by a change beyond the work": {20, []int{2, 3, 4, 15, 6, 7, 8, 99}, 0, 0},
	} {
		s := newStory(t, c.crossing)
		for i, p := range s.paths {
			if p.old, p.now = hosttest.Way(1, home...), s.way(home); i < 3 {
				p.now = s.way(c.way)
			}
		}
		if got := s.end(); got.GetPaths() != c.away || got.GetPresumed() != c.presumed {
			t.Errorf("3 paths go %s, and the count is {%v}", name, got)
		}
	}
}

func TestAPathThatAnEarlierEventHadPutOnTheWorkMayGoHome(t *testing.T) {
	s := newStory(t, 20)
	s.event = &api.Event{Id: 1, Round: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, BeganAt: wire.Stamp(s.Now.Add(-time.Hour)), ClosedAt: wire.Stamp(s.Now)}
	for _, p := range s.paths {
		p.atStart, p.moved, p.old, p.now = p.old, p.old, hosttest.Way(1, detourWay...), s.way(detourWay)
	}
	if got := s.end(); got.GetPaths()+got.GetPresumed() > 0 {
		t.Errorf("the count is {%v}", got)
	}
}

func TestAPathThatIsLeftOnADetourIsNotBackWhateverElseBefallsIt(t *testing.T) {
	stopped := func(r *api.Route, stop api.Stop) *api.Route {
		r.Stop = stop
		return r
	}
	for name, befall := range map[string]func(*story, *lifeOfPath){
		"the detour breaks after the end": func(s *story, p *lifeOfPath) {
			p.now = stopped(hosttest.Way(s.Now.Add(70*time.Second), detourWay[:2]...), api.Stop_STOP_DARK)
		},
		"its detour is imported": func(_ *story, p *lifeOfPath) { p.imported = true },
		"a firewall has always refused it": func(s *story, p *lifeOfPath) {
			p.old = stopped(hosttest.Way(1, 2, 3, 4, 5), api.Stop_STOP_UNREACHABLE)
			p.now = stopped(hosttest.Way(s.Now.Add(70*time.Second), 2, 13, 4, 5), api.Stop_STOP_UNREACHABLE)
		},
		"it had come back from the window's event": func(s *story, p *lifeOfPath) {
			p.moved = hosttest.Way(s.Now.Add(-50*time.Second), detourWay...)
			s.event = &api.Event{
				Id: 1, Round: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, BeganAt: p.moved.GetMeasuredAt(), ClosedAt: wire.Stamp(s.Now.Add(-30 * time.Second)),
			}
			p.returned = hosttest.Way(s.Now.Add(-30*time.Second), usualWay...)
		},
	} {
		s := newStory(t, 20)
		for _, p := range s.paths[:3] {
			p.atEnd, p.now = s.way(detourWay), s.way(detourWay)
			befall(s, p)
		}
		if got := s.end(); got.GetPaths() != 3 {
			t.Errorf("%s, and the count is {%v}", name, got)
		}
	}
}
