package clock

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

const day = 24 * time.Hour

var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

var ids = []roster.ID{0, 1, 2, 3, 4, 5, 6}

// machine is a server whose wall clock is off by some amount.
type machine struct {
	*Clock
	now *time.Duration
	off time.Duration
}

func start(now *time.Duration, off time.Duration) *machine {
	m, born := &machine{now: now, off: off}, *now
	m.Clock = New(func() time.Duration { return *now - born }, func() time.Time { return dawn.Add(*now + m.off) }, slog.New(slog.DiscardHandler))
	return m
}

func (m *machine) error() time.Duration { return m.Now(m.mono()).Std().Sub(dawn.Add(*m.now)) }

func exchange(all []*machine) {
	for i, from := range all {
		from.Tend(false)
		for k, to := range all {
			if to != from {
				to.Hear(roster.ID(i), roster.ID(k), from.Wall(), ids[:len(all)])
			}
		}
	}
}

func TestAMinorityOfWrongClocksNeverMovesItAhead(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		now, all := new(time.Duration), make([]*machine, rapid.IntRange(2, 7).Draw(t, "servers"))
		wrong, offs := len(all)/2, rapid.SampledFrom([]time.Duration{-400 * day, -time.Minute, 0, time.Minute, 10 * day})
		for i := range all {
			all[i] = start(now, 0)
		}
		for range 100 {
			*now += time.Duration(rapid.IntRange(0, 300_000).Draw(t, "ms")) * time.Millisecond
			i, j := rapid.IntRange(0, len(all)-1).Draw(t, "i"), rapid.IntRange(0, len(all)-1).Draw(t, "j")
			var off time.Duration
			if i < wrong {
				off = offs.Draw(t, "off")
			}
			if all[i].off = off; rapid.Bool().Draw(t, "restart") {
				all[i] = start(now, off)
			}
			all[i].Tend(false)
			for k, to := range all {
				if k != i && (k == j || rapid.Bool().Draw(t, "heard")) {
					to.Hear(roster.ID(i), roster.ID(k), all[i].Wall(), ids[:len(all)])
				}
			}
			if slices.ContainsFunc(all, func(m *machine) bool { return m.set.Load() && m.error() > time.Second }) {
				t.Fatal("a clock is ahead")
			}
		}
	})
}

func TestWallClocksThatAreSetAheadCountOnlyFromARestart(t *testing.T) {
	now := new(time.Duration)
	all := []*machine{start(now, -day), start(now, -day), start(now, -day)}
	run := func(off, lasts time.Duration) time.Duration {
		for _, m := range all {
			m.off = off
		}
		for end := *now + lasts; *now < end; *now += time.Second {
			exchange(all)
		}
		return all[0].error()
	}
	if got := run(-day, time.Minute); got != -day {
		t.Fatalf("it began off by %v", got)
	}
	if got := run(10*day, time.Hour); got != -day {
		t.Errorf("an hour of wrong wall clocks left it off by %v", got)
	}
	all[1], all[2] = start(now, 0), start(now, 0)
	if got := run(0, time.Second); got != 0 {
		t.Errorf("after two servers restarted with the right time, it is off by %v", got)
	}
	run(-day, time.Minute)
	all[0] = start(now, 0)
	if got := run(0, time.Second); got != 0 {
		t.Errorf("a server that started after a passing jump back is off by %v", got)
	}
}

func TestALoneServerGoesOnFromItsLogUntilItIsSecondedOrNobodyCalls(t *testing.T) {
	logged := route.TimeOf(dawn.Add(-day))
	for name, c := range map[string]struct {
		own    time.Duration
		caller *time.Duration
	}{
		"both right":   {0, new(time.Duration(0))},
		"server ahead": {10 * day, new(time.Duration(0))},
		"caller ahead": {0, new(10 * day)},
		"nobody calls": {0, nil},
	} {
		m := start(new(time.Duration), c.own)
		m.Witness(logged)
		if m.Tend(true); m.error() != -day {
			t.Errorf("%s: it began off by %v", name, m.error())
		}
		if c.caller != nil {
			m.HearCaller(route.TimeOf(dawn.Add(*c.caller)))
		}
		*m.now += loneWait
		if m.Tend(true); m.error() != 0 {
			t.Errorf("%s: it is off by %v", name, m.error())
		}
	}
}

func TestAClockThatWasCorrectedFollowsNoLaterJump(t *testing.T) {
	for _, servers := range []int{1, 2, 3} {
		now := new(time.Duration)
		all := []*machine{start(now, 10*day), start(now, 0), start(now, 0)}[:servers]
		run := func(caller time.Duration) {
			for range 20 {
				if exchange(all); servers == 1 {
					all[0].Tend(true)
					all[0].HearCaller(route.TimeOf(dawn.Add(*now + caller)))
				}
				*now += time.Second
			}
		}
		run(0)
		all[0].off = 0
		run(0)
		all[0].off = 5 * day
		if servers > 1 {
			all[1] = start(now, 5*day)
		}
		if run(5 * day); all[0].error() != 0 {
			t.Errorf("of %d servers, the clock is off by %v", servers, all[0].error())
		}
	}
}

func TestOnlyTheClocksOfMembersCount(t *testing.T) {
	right, wrong := route.TimeOf(dawn), route.TimeOf(dawn.Add(day))
	stays, leaves, joins := start(new(time.Duration), 0), start(new(time.Duration), day), start(new(time.Duration), day)
	stays.Hear(3, 0, wrong, ids[:5])
	stays.Hear(4, 0, wrong, ids[:5])
	stays.Hear(1, 0, right, ids[:3])
	leaves.Hear(0, 3, wrong, ids[:3])
	joins.Hear(0, 3, wrong, nil)
	for name, m := range map[string]*machine{"stays": stays, "leaves": leaves, "joins": joins} {
		if m.Witness(right); m.error() != 0 {
			t.Errorf("the server that %s is off by %v", name, m.error())
		}
	}
}

func BenchmarkUptime(b *testing.B) {
	uptime := NewUptime()
	for b.Loop() {
		uptime()
	}
}

func TestAClockThatWentAheadComesBack(t *testing.T) {
	now := new(time.Duration)
	all := []*machine{start(now, 0), start(now, 0), start(now, 0)}
	for _, m := range all {
		m.Witness(route.TimeOf(dawn.Add(time.Hour)))
	}
	for ; *now < 30*day; *now += time.Minute {
		exchange(all)
	}
	if ahead := all[0].error(); ahead > time.Second {
		t.Errorf("after a month of right wall clocks it is %v ahead", ahead)
	}
}

func TestItRunsSlowOnlyWhileEveryWallClockIsBehind(t *testing.T) {
	for behind, want := range []time.Duration{0, 0, 0, -time.Minute} {
		now := new(time.Duration)
		all := []*machine{start(now, 0), start(now, 0), start(now, 0)}
		exchange(all)
		for _, m := range all[:behind] {
			m.off = -time.Minute
		}
		for last := all[0].Reached(); *now < time.Hour; last = all[0].Reached() {
			*now += time.Second
			exchange(all)
			for i, m := range all {
				m.Witness(all[(i+1)%len(all)].Reached())
			}
			if took := all[0].Reached().Sub(last); took < 950*time.Millisecond {
				t.Fatalf("a second took %v", took)
			}
		}
		if got := all[0].error(); (got - want).Abs() > slowBeyond {
			t.Errorf("with %d wall clocks behind, it is off by %v", behind, got)
		}
	}
}
