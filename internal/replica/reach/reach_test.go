package reach

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

const (
	tick = 100 * time.Millisecond
	step = 10 * time.Millisecond
)

var a, b, c = roster.IDOf("a"), roster.IDOf("b"), roster.IDOf("c")

type flight struct {
	*Beacon
	due time.Duration
}

// world is three servers, or more, whose ticks are out of step.
type world struct {
	now     time.Duration
	servers []roster.Server
	maps    map[roster.ID]*Map
	due     map[roster.ID]time.Duration
	flying  []flight

	lost    func(*Beacon) bool
	delay   func(*Beacon) time.Duration
	stopped func(roster.ID) bool
	syncs   map[roster.ID]time.Duration
}

func newWorld(more ...string) *world {
	w := &world{
		maps: map[roster.ID]*Map{}, due: map[roster.ID]time.Duration{b: 3 * step, c: 7 * step},
		lost: func(*Beacon) bool { return false }, delay: func(*Beacon) time.Duration { return 0 }, stopped: func(roster.ID) bool { return false },
	}
	for _, name := range append([]string{"a", "b", "c"}, more...) {
		w.servers, w.maps[roster.IDOf(name)] = append(w.servers, roster.Server{Name: name}), New(roster.IDOf(name))
	}
	w.run(3*time.Second, nil)
	return w
}

// run goes on for a time, and returns early with true if until does.
func (w *world) run(lasts time.Duration, until func() bool) bool {
	for end := w.now + lasts; w.now < end; {
		w.now += step
		for _, s := range w.servers {
			if id := roster.IDOf(s.Name); w.now >= w.due[id] && !w.stopped(id) {
				w.due[id] = w.now + tick
				w.maps[id].Synced(w.syncs[id])
				for _, beacon := range w.maps[id].Tick(w.now, w.servers) {
					if !w.lost(beacon) {
						w.flying = append(w.flying, flight{beacon, w.now + w.delay(beacon)})
					}
				}
			}
		}
		w.flying = slices.DeleteFunc(w.flying, func(f flight) bool {
			arrives := f.due <= w.now && !w.stopped(f.To)
			if arrives {
				w.maps[f.To].Hear(w.now, f.Beacon)
			}
			return arrives
		})
		if until != nil && until() {
			return true
		}
	}
	return false
}

func (w *world) relaying() bool {
	for _, m := range w.maps {
		if slices.ContainsFunc(m.peers, func(p *peer) bool { return p.via != 0 }) {
			return true
		}
	}
	return false
}

func (w *world) slow() (ids []roster.ID) {
	for id, m := range w.maps {
		if m.Slow() {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestACutLinkIsGoneRoundBeforeAnElection(t *testing.T) {
	for name, lost := range map[string]func(*Beacon) bool{
		"both ways": func(x *Beacon) bool { return x.From != c && x.To != c },
		"one way":   func(x *Beacon) bool { return x.From == a && x.To == b },
	} {
		w := newWorld()
		w.lost = lost
		round := func() bool { return w.maps[a].Way(b) == Way{Via: c} && w.maps[b].Way(a) == Way{Via: c} }
		if !w.run(7*tick, round) || w.run(time.Minute, func() bool { return !round() || len(w.slow()) > 0 }) {
			t.Errorf("%s: the ways are %v and %v", name, w.maps[a].Way(b), w.maps[b].Way(a))
		}
		w.lost = func(*Beacon) bool { return false }
		if w.run((healTicks+5)*tick, nil); w.relaying() {
			t.Errorf("%s: the healed link is not used", name)
		}
	}
}

func TestADeadServerIsDownAndNotGoneRound(t *testing.T) {
	w := newWorld()
	w.stopped = func(id roster.ID) bool { return id == b }
	if w.run(3*time.Second, w.relaying) || !w.maps[a].Way(b).Down {
		t.Errorf("the way is %v", w.maps[a].Way(b))
	}
	w.stopped = func(roster.ID) bool { return false }
	if w.run(20*time.Second, func() bool { return len(w.slow()) > 0 }) || w.maps[a].Way(b) != (Way{}) {
		t.Errorf("after one pause the way is %v, and %v are slow", w.maps[a].Way(b), w.slow())
	}
}

func TestOnlyAServerSlowerThanTheRestIsSlow(t *testing.T) {
	delayed := func(is func(*Beacon) bool) func(*world) {
		return func(w *world) {
			w.delay = func(x *Beacon) (d time.Duration) {
				if is(x) {
					d = 200 * time.Millisecond
				}
				return d
			}
		}
	}
	for name, test := range map[string]struct {
		harm func(*world)
		want []roster.ID
	}{
		"its disk":      {func(w *world) { w.syncs = map[roster.ID]time.Duration{b: 300 * time.Millisecond} }, []roster.ID{b}},
		"its cores":     {func(w *world) { w.stopped = func(id roster.ID) bool { return id == b && w.now%(3*tick) > tick/2 } }, []roster.ID{b}},
		"its network":   {delayed(func(x *Beacon) bool { return x.From == b }), []roster.ID{b}},
		"every link":    {delayed(func(*Beacon) bool { return true }), nil},
		"just one link": {delayed(func(x *Beacon) bool { return x.From != c && x.To != c }), nil},
		"two disks":     {func(w *world) { w.syncs = map[roster.ID]time.Duration{a: time.Second, b: time.Second} }, nil},
	} {
		w := newWorld()
		test.harm(w)
		w.run(2500*time.Millisecond, nil)
		if w.run(time.Minute, func() bool { return !slices.Equal(w.slow(), test.want) }) {
			t.Errorf("%s: the slow servers are %v, want %v", name, w.slow(), test.want)
		}
	}
}

func TestADistantMinorityIsSlowThoughItsServersAreNearEachOther(t *testing.T) {
	w := newWorld("d", "e")
	distant := func(id roster.ID) bool { return id == a || id == b }
	w.delay = func(x *Beacon) time.Duration {
		if distant(x.From) == distant(x.To) {
			return 0
		}
		return 150 * time.Millisecond
	}
	if w.run(5*time.Second, nil); len(w.slow()) != 2 || !w.maps[a].Slow() || !w.maps[b].Slow() {
		t.Errorf("the slow servers are %v", w.slow())
	}
}

// starved stops each server for up to some time, again and again.
func (w *world) starved(longest time.Duration) func(roster.ID) bool {
	random, until := rand.New(rand.NewPCG(1, 2)), map[roster.ID]time.Duration{}
	return func(id roster.ID) bool {
		if w.now > until[id]+2*step && random.IntN(20) == 0 {
			until[id] = w.now + time.Duration(random.Int64N(int64(longest)))
		}
		return w.now < until[id]
	}
}

func TestBusyServersAreNeitherGoneRoundNorSlow(t *testing.T) {
	w := newWorld()
	remedied := func() bool { return w.relaying() || len(w.slow()) > 0 || w.maps[a].Way(b).Down }
	for _, longest := range []time.Duration{3 * tick, 8 * tick} {
		if w.stopped = w.starved(longest); w.run(time.Minute, remedied) {
			t.Fatalf("with waits of up to %v, relaying is %v, and %v are slow", longest, w.relaying(), w.slow())
		}
	}
	w.stopped = func(roster.ID) bool { return false }
	if w.run(12*time.Second, nil); w.maps[a].Grace(b) != 0 {
		t.Errorf("the grace is still %d ticks", w.maps[a].Grace(b))
	}
}

func TestNeitherDistanceNorOnePauseEarnsGrace(t *testing.T) {
	w := newWorld()
	graced := func() bool { return w.maps[a].Grace(b)+w.maps[b].Grace(a)+w.maps[b].Grace(b) > 0 }
	w.delay = func(*Beacon) time.Duration { return 3 * tick }
	if w.run(12*time.Second, nil); graced() {
		t.Error("distance did")
	}
	end := w.now + 5*time.Second
	if w.stopped = func(id roster.ID) bool { return id == b && w.now < end }; w.run(20*time.Second, graced) {
		t.Error("a pause did")
	}
}
