package succession

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
)

// world has servers that reach each other by name, unless it is cut.
type world struct {
	servers map[string]*Watch
	// dir is set where servers can count all their probers, and so may have something to note.
	dir   string
	cut   atomic.Bool
	calls atomic.Int64
}

func (w *world) add(view func() View) *Watch {
	began := time.Now()
	s := &Watch{View: view, Now: func() time.Duration { return time.Since(began) }, Log: slog.New(slog.DiscardHandler)}
	s.Kept = func(context.Context, route.Time) (int, bool) { return 0, w.dir != "" }
	s.File = filepath.Join(w.dir, view().Name)
	s.Call = func(ctx context.Context, address string, call *Call) (*Reply, error) {
		if w.calls.Add(1); w.cut.Load() || w.servers[address] == nil {
			return nil, errors.New("no answer")
		}
		return w.servers[address].Answer(ctx, call)
	}
	w.servers[view().Name] = s
	return s
}

func old(name string, works bool, members ...string) func() View {
	return func() View { return View{Name: name, Cluster: 1, Works: works, Members: members} }
}

func restored(inUse bool, since time.Duration) func() View {
	return func() View {
		return View{Name: "new", Cluster: 2, Works: true, Source: 1, SourceMembers: []string{"a", "b"}, InUse: inUse, For: since}
	}
}

func roles(watches ...*Watch) (all []Role) {
	for _, w := range watches {
		role, _ := w.Role()
		all = append(all, role)
	}
	return all
}

func TestOfTwoClustersThatMeetOneGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		works, inUse bool
		want         []Role
	}{
		"a drill":                         {true, false, []Role{Copy, Sole, Sole, Sole}},
		"survivors that have no quorum":   {false, false, []Role{Sole, Sole, Sole, Sole}},
		"survivors of a cluster in use":   {true, true, []Role{Sole, Replaced, Replaced, Sole}},
		"the same, though with no quorum": {false, true, []Role{Sole, Replaced, Replaced, Sole}},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{servers: map[string]*Watch{}}
			all := []*Watch{
				w.add(restored(c.inUse, 0)), w.add(old("a", c.works, "a", "added")), w.add(old("added", c.works, "a", "added")),
				w.add(func() View { return View{Name: "b", Cluster: 3, Works: true, Members: []string{"b"}} }), // its address was given to another cluster
			}
			go all[0].Run(t.Context())
			if time.Sleep(time.Minute); !slices.Equal(roles(all...), c.want) {
				t.Errorf("%s: the roles are %v", name, roles(all...))
			}
			w.cut.Store(true)
			if time.Sleep(heardFor + callEvery); !slices.Equal(roles(all...), []Role{c.want[0], Sole, Sole, Sole}) { // a cut does not promote a copy
				t.Errorf("%s: once apart, the roles are %v", name, roles(all...))
			}
		})
	}
}

func TestTheClusterWithMoreProbersGoesOn(t *testing.T) {
	for name, c := range map[string]struct {
		kept, came int
		err        error
		// then is for when the old cluster's probers have stopped calling.
		want, then []Role
	}{
		"a drill with one prober":     {400, 1, nil, []Role{Copy, Sole}, []Role{Copy, Sole}},
		"a tie":                       {1, 1, nil, []Role{Copy, Sole}, []Role{Copy, Sole}},
		"survivors with a straggler":  {1, 399, nil, []Role{Sole, Replaced}, []Role{Sole, Replaced}},
		"a restore that cannot count": {1, 0, errors.New("no quorum"), []Role{Copy, Sole}, []Role{Sole, Replaced}},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{servers: map[string]*Watch{}}
			fresh, source := w.add(restored(true, 0)), w.add(old("a", true, "a"))
			var kept atomic.Int64
			kept.Store(int64(c.kept))
			source.Kept = func(context.Context, route.Time) (int, bool) { return int(kept.Load()), false }
			fresh.Came = func(context.Context, route.Time) (int, error) { return c.came, c.err }
			go fresh.Run(t.Context())
			if synctest.Wait(); !slices.Equal(roles(fresh, source), c.want) {
				t.Errorf("%s: after one round, the roles are %v", name, roles(fresh, source))
			}
			kept.Store(0)
			if time.Sleep(time.Minute); !slices.Equal(roles(fresh, source), c.then) {
				t.Errorf("%s: later, the roles are %v", name, roles(fresh, source))
			}
		})
	}
}

func TestAddressesAreNotCalledForEver(t *testing.T) {
	w := &world{servers: map[string]*Watch{}}
	if w.add(restored(true, calledFor+1)).Run(t.Context()); w.calls.Load() != 2 {
		t.Errorf("it made %d calls", w.calls.Load())
	}
}

func TestWorkIsDoneOnlyWhileSole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{servers: map[string]*Watch{}}
		var inUse atomic.Bool // a server that has just started does not know yet
		s := w.add(func() View { return restored(inUse.Load(), 0)() })
		w.add(old("a", true, "a"))
		var begun, ended atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		go s.Run(ctx)
		go s.WhileSole(ctx, func(ctx context.Context) {
			begun.Add(1)
			<-ctx.Done()
			ended.Add(1)
		})
		want := func(when string, after time.Duration, counts [2]int64) {
			if time.Sleep(after); [2]int64{begun.Load(), ended.Load()} != counts {
				t.Errorf("%s, it has begun %d times, and ended %d", when, begun.Load(), ended.Load())
			}
		}
		want("as a copy", time.Minute, [2]int64{0, 0})
		inUse.Store(true)
		want("once it is known to be in use", 2*callEvery, [2]int64{1, 0})
		_, _ = s.Answer(ctx, &Call{Source: 2, From: "newer", Replaces: true})
		want("once it is replaced in turn", callEvery, [2]int64{1, 1})
		want("once those calls have stopped", heardFor, [2]int64{2, 1})
		stop()
		time.Sleep(time.Second)
	})
}

func TestAServerThatKnowsItselfReplacedStaysSoUntilItsNoteIsDeleted(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w := &world{servers: map[string]*Watch{}, dir: dir}
		working, lone := w.add(old("a", true, "a")), w.add(old("b", false, "b"))
		go w.add(restored(true, 0)).Run(t.Context())
		time.Sleep(time.Minute)
		w.cut.Store(true)
		time.Sleep(time.Hour)
		restart := func() *Watch {
			s := w.add(old("a", true, "a"))
			if err := s.Recall(); err != nil {
				t.Fatal(err)
			}
			return s
		}
		if got := roles(working, restart(), lone); !slices.Equal(got, []Role{Replaced, Replaced, Sole}) {
			t.Errorf("the one that counted, the same after a restart, and one that could not count are %v", got)
		}
		if err := os.Remove(working.File); err != nil || roles(restart())[0] != Sole {
			t.Errorf("without its note it is still replaced: %v", err)
		}
	})
}

// The first restore has taken the old cluster's address, or is known to a survivor there. The second has an address of its own.
func TestOfTwoRestoresOfOneClusterOneTakesWrites(t *testing.T) {
	for seed := range uint64(200) {
		dir, draw := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		synctest.Test(t, func(t *testing.T) {
			w, probers, bySurvivor := &world{servers: map[string]*Watch{}, dir: dir}, []int{draw.IntN(4), draw.IntN(4)}, draw.IntN(2) == 0
			names := []string{"a", "spare"}
			if bySurvivor {
				names[0], probers[0] = "new", 1+probers[0]
				w.add(old("a", false, "a"))
			}
			var twins []*Watch
			for i, name := range names {
				s := w.add(func() View {
					return View{Name: name, Cluster: uint64(2 + i), Works: true, Members: []string{name}, Source: 1, SourceMembers: []string{"a"}, InUse: probers[i] > 0}
				})
				s.Kept = func(context.Context, route.Time) (int, bool) { return probers[i], true }
				s.Came = func(context.Context, route.Time) (int, error) { return probers[i], nil }
				twins = append(twins, s)
			}
			for _, s := range twins {
				go s.Run(t.Context())
				time.Sleep(callEvery/3 + time.Duration(draw.IntN(5))*callEvery)
			}
			time.Sleep(time.Minute)
			got := roles(twins...)
			first, second := slices.Equal(got, []Role{Sole, Copy}), slices.Equal(got, []Role{Copy, Sole})
			if !first && !second || probers[0] > probers[1] && !first || probers[1] > probers[0] && !second {
				t.Errorf("seed %d: with %v probers the roles are %v", seed, probers, got)
			}
		})
	}
}

// Each may have had probers that no longer call it. Only the one at the old address is called.
func TestTheLaterOfTwoRestoresIsTheNewOneWhicheverCalls(t *testing.T) {
	for seed := range uint64(200) {
		draw := rand.New(rand.NewPCG(seed, 0))
		synctest.Test(t, func(t *testing.T) {
			w, names := &world{servers: map[string]*Watch{}}, []string{"a", "spare"}
			draw.Shuffle(2, func(i, j int) { names[i], names[j] = names[j], names[i] })
			var twins [2]*Watch
			var came, kept [2]int
			for i, name := range names {
				came[i] = 1 + draw.IntN(4)
				kept[i] = draw.IntN(came[i] + 1)
				twins[i] = w.add(func() View {
					return View{Name: name, Cluster: uint64(2 + i), Works: true, Members: []string{name}, Source: 1, SourceMembers: []string{"a"}, InUse: true, Since: route.Time(1 + i)}
				})
				twins[i].Kept = func(context.Context, route.Time) (int, bool) { return kept[i], true }
				twins[i].Came = func(context.Context, route.Time) (int, error) { return came[i], nil }
			}
			for _, s := range twins {
				go s.Run(t.Context())
			}
			want := []Role{Sole, Copy}
			if came[1] > kept[0] {
				want = []Role{Copy, Sole}
			}
			for _, after := range []time.Duration{poll, time.Minute} {
				if time.Sleep(after); !slices.Equal(roles(twins[:]...), want) {
					t.Errorf("seed %d: at %v, %v came and %v stayed, and after %v the roles are %v", seed, names, came, kept, after, roles(twins[:]...))
				}
			}
		})
	}
}

func TestARestoreThatIsStartingTakesNoWritesUntilItHasJudgedAClaim(t *testing.T) {
	for kept, want := range [][]Role{{Copy, Sole}, {Sole, Copy}} {
		synctest.Test(t, func(t *testing.T) {
			var works atomic.Bool
			w := &world{servers: map[string]*Watch{}}
			starting := w.add(func() View {
				return View{Name: "a", Cluster: 3, Source: 1, Works: works.Load(), Members: []string{"a"}, InUse: true}
			})
			live := w.add(restored(true, 0))
			starting.Kept = func(context.Context, route.Time) (int, bool) { return kept, true }
			live.Came = func(context.Context, route.Time) (int, error) { return 1, nil }
			go live.Run(t.Context())
			time.Sleep(callEvery / 2)
			if works.Store(true); !slices.Equal(roles(starting, live), []Role{Copy, Sole}) {
				t.Errorf("at its election the roles are %v", roles(starting, live))
			}
			if time.Sleep(heardFor); !slices.Equal(roles(starting, live), want) {
				t.Errorf("once it has counted %d probers, the roles are %v", kept, roles(starting, live))
			}
		})
	}
}

func TestARestoreIsACopyBesideAnyClusterWithItsKeyAtTheOldAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{servers: map[string]*Watch{}}
		drill := w.add(restored(false, 0))
		other := w.add(func() View {
			return View{Name: "a", Keyed: true, Cluster: 5, Source: 4, Works: true, Members: []string{"a"}}
		})
		go drill.Run(t.Context())
		if time.Sleep(time.Minute); !slices.Equal(roles(drill, other), []Role{Copy, Sole}) {
			t.Errorf("the roles are %v", roles(drill, other))
		}
	})
}

func TestCallsBeginEachSecondThoughAnAddressIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		s := (&world{servers: map[string]*Watch{}}).add(restored(true, 0))
		s.Call = func(ctx context.Context, _ string, _ *Call) (*Reply, error) {
			calls.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		go s.Run(t.Context())
		if time.Sleep(10*callEvery - poll); calls.Load() != 20 {
			t.Errorf("two addresses had %d calls in 10 s", calls.Load())
		}
	})
}

func TestADrillWithAnotherKeyDoesNoWorkUntilAProberComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inUse, working atomic.Bool
		s := (&world{servers: map[string]*Watch{}}).add(func() View { return restored(inUse.Load(), 0)() })
		s.Call = func(context.Context, string, *Call) (*Reply, error) { return nil, auth.ErrForeign }
		ctx, stop := context.WithCancel(t.Context())
		go s.Run(ctx)
		go s.WhileSole(ctx, func(ctx context.Context) {
			working.Store(true)
			<-ctx.Done()
		})
		time.Sleep(time.Hour)
		early := working.Load()
		inUse.Store(true)
		if time.Sleep(2 * callEvery); early || !working.Load() {
			t.Errorf("it worked before a prober came: %v, and after: %v", early, working.Load())
		}
		stop()
		time.Sleep(time.Second)
	})
}
