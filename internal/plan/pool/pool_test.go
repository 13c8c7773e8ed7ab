package pool_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

var addr, via = routetest.Numbered, routetest.Via

var config = pool.Config{Shards: 2, ASOf: routetest.ASOf}

// desk speaks for two shards, and keeps the log.
type desk struct {
	*pool.Pool
	now    route.Time
	number uint64
	log    map[event.ID]*event.Event
}

func newDesk() *desk {
	d := &desk{now: 1_000_000, log: map[event.ID]*event.Event{}}
	d.Pool = pool.New(config, nil, 0, d.now)
	return d
}

func (d *desk) send(shard int, r pool.Report) *pool.News {
	d.number++
	r.Shard, r.Planner, r.Number, r.Vantages, r.Paths, r.Budget = shard, 1, d.number, 10, 1_000_000, 3000
	return d.Exchange(d.now, &r)
}

func (d *desk) pass(t time.Duration) {
	d.now = d.now.Add(t)
	for _, e := range d.Decide(d.now) {
		d.log[e.ID] = e
	}
}

// sight reports a path that has left 22 for 23. Each shard then answers for every wide cell with a roll.
func (d *desk) sight(imported bool, roll pool.Roll, votes pool.Votes) {
	old, next := via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91)
	change := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	d.send(0, pool.Report{Sightings: []pool.Sighting{{Change: change, Imported: imported}}})
	for shard := range config.Shards {
		for _, call := range d.send(shard, pool.Report{}).Calls {
			a := pool.Answer{Call: call.ID, Done: true, Votes: votes, Rolls: make([]pool.Roll, len(call.Cells))}
			a.Rolls[slices.IndexFunc(call.Cells, cause.Cell.Wide)] = roll
			d.send(shard, pool.Report{Answers: []pool.Answer{a}})
		}
	}
	d.pass(100 * time.Millisecond)
}

var emptied = pool.Roll{Paths: 10_000, Count: belief.Count{Moved: 20}}

// look has some shards tell of their looks at event 1 for ten seconds.
func (d *desk) look(back, away int, shards ...int) {
	for range 20 {
		for _, shard := range shards {
			d.send(shard, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: d.log[1].Round, Paths: 10_000 + 20_000*shard, Back: back, Away: away}}})
		}
		d.pass(time.Second / 2)
	}
}

func (d *desk) want(t *testing.T, round int, status event.Status) {
	t.Helper()
	if e := d.log[1]; len(d.log) != 1 || e.Round != round || e.Status != status {
		t.Fatalf("there are %d events, and the first is %+v; want one that is %s in round %d", len(d.log), e, status, round)
	}
}

func TestOnlyARollCallThatShowsAMoveMakesAnEvent(t *testing.T) {
	for name, c := range map[string]struct {
		roll   pool.Roll
		votes  pool.Votes
		events int
	}{
		"all have moved":             {emptied, pool.Votes{Came: 20, Old: 20}, 1},
		"one in twenty has":          {pool.Roll{Paths: 10_000, Count: belief.Count{Moved: 1, Stayed: 19}}, pool.Votes{Came: 20, Old: 20}, 0},
		"the old hop answers again":  {pool.Roll{Paths: 10_000, Count: emptied.Count, Wavered: 5}, pool.Votes{Came: 20, Old: 20}, 0},
		"only stale imports had it":  {emptied, pool.Votes{Came: 20, Old: 1}, 0},
		"it is one of many branches": {pool.Roll{Paths: 10_000, Count: emptied.Count, Heard: 1}, pool.Votes{Came: 20, Old: 1}, 1},
	} {
		d := newDesk()
		if d.sight(true, c.roll, c.votes); len(d.log) != c.events {
			t.Errorf("%s: there are %d events, want %d", name, len(d.log), c.events)
		}
	}
}

func TestAnEventIsUndoneOnlyOnTheWordOfMostOfItsPathsAndCanHappenAgain(t *testing.T) {
	d := newDesk()
	d.sight(false, emptied, pool.Votes{})
	d.look(0, 4, 0, 1)
	d.want(t, 1, event.Open)
	d.look(2, 2, 0, 1)
	d.want(t, 1, event.Open)
	d.look(0, 4, 0, 1)
	d.look(4, 0, 0)
	d.want(t, 1, event.Open)
	d.look(4, 0, 0, 1)
	d.want(t, 1, event.Undone)

	d.sight(false, emptied, pool.Votes{})
	d.want(t, 2, event.Open)
	if first, _ := d.log[1].RoundOf(1); len(first.Leads) != 1 || first.Leads[0].Hop != addr(22) {
		t.Errorf("the first round is kept as %+v", first)
	}
}

func TestAnEventWhosePathsAreInPlaceIsNeverShown(t *testing.T) {
	d := newDesk()
	d.sight(false, pool.Roll{Paths: 100, Count: belief.Count{Moved: 3}}, pool.Votes{})
	d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 100, Back: 5}}})
	d.pass(time.Second)
	if d.want(t, 1, event.Undone); d.log[1].Opened != 0 {
		t.Error("it was shown")
	}
}

func TestAnEventWhosePathsWereGoingBackFromAnotherSettles(t *testing.T) {
	for echoes, want := range map[int]event.Status{3: event.Open, 30: event.Settled} {
		d := newDesk()
		d.sight(false, emptied, pool.Votes{})
		d.look(0, 4, 0, 1)
		d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 10_000, Own: 10, Echoes: echoes}}})
		d.pass(time.Second)
		d.want(t, 1, want)
	}
}

func TestASmallShareOfAHopIsAnEventOnlyOnceItHasLasted(t *testing.T) {
	d, tenth := newDesk(), pool.Roll{Paths: 100_000, Count: belief.Count{Moved: 4, Stayed: 36}}
	if d.sight(false, tenth, pool.Votes{}); len(d.log) != 0 {
		t.Fatal("routers that may still be converging made an event")
	}
	d.pass(6 * time.Second)
	d.sight(false, tenth, pool.Votes{})
	d.want(t, 1, event.Forming)
}

func TestANewPoolCarriesOnFromTheEventsAlone(t *testing.T) {
	d := newDesk()
	d.sight(false, emptied, pool.Votes{})
	d.look(0, 4, 0, 1)
	d.Pool = pool.New(config, slices.Collect(maps.Values(d.log)), 1, d.now)
	d.sight(false, emptied, pool.Votes{})
	d.want(t, 1, event.Open)
	d.pass(event.SettleAfter)
	d.want(t, 1, event.Open)
	d.pass(event.HomeKeptFor)
	d.want(t, 1, event.Open)
	d.look(0, 4, 0, 1)
	d.want(t, 1, event.Settled)
}

func TestASampleReachesEachOtherShardOnceHoweverOftenItIsSent(t *testing.T) {
	d := newDesk()
	r := &pool.Report{Planner: 1, Number: 1, Bulletin: pool.Bulletin{Samples: []pool.Sample{{Site: 1, Moved: true}}}}
	if own := d.Exchange(d.now, r); len(own.Bulletins) > 0 {
		t.Error("its author got it back")
	}
	d.Exchange(d.now, r)
	news := d.send(1, pool.Report{})
	if again := d.send(1, pool.Report{Heard: news.Cursor}); len(news.Bulletins) != 1 || len(again.Bulletins) > 0 {
		t.Errorf("the other shard got %d bulletins, and then %d", len(news.Bulletins), len(again.Bulletins))
	}
	if successor := d.Exchange(d.now, &pool.Report{Planner: 2, Number: 1}); len(successor.Bulletins) != 1 {
		t.Error("the author's successor did not get it")
	}
}

func TestSilenceCountsAsAStayOnlyAtAHopThatStillAnswers(t *testing.T) {
	for heard, sites := range map[time.Duration]int{-2 * time.Second: 1, 0: 0} {
		d := newDesk()
		d.sight(false, pool.Roll{Paths: 100_000, Count: belief.Count{Moved: 5}, Mute: 60, Heard: d.now.Add(heard)}, pool.Votes{})
		if len(d.log) != sites {
			t.Errorf("a hop that was last heard at %s made %d events, want %d", heard, len(d.log), sites)
		}
	}
}

func TestImportsThatAreEachAloneInTheirOriginAreNoSiteAmongPathsThatStayed(t *testing.T) {
	for lone, sites := range map[int]int{0: 1, 8: 0} {
		d := newDesk()
		d.sight(false, pool.Roll{Paths: 100_000, Count: belief.Count{Moved: 8, Stayed: 8}, Steady: 8, Lone: lone}, pool.Votes{})
		if len(d.log) != sites {
			t.Errorf("%d lone imports in 8 made %d events, want %d", lone, len(d.log), sites)
		}
	}
}

func TestTheReverseOfAnEventThatWasNeverShownGetsARollCall(t *testing.T) {
	d := newDesk()
	d.sight(false, pool.Roll{Paths: 100, Count: belief.Count{Moved: 3}}, pool.Votes{})
	d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 100, Back: 5}}})
	d.pass(time.Second)
	d.want(t, 1, event.Undone)
	d.pass(time.Minute)
	old, next := via(11, 21, 23, 24, 91), via(11, 21, 22, 24, 91)
	back := cause.Change{Sighting: event.Sighting{VP: "ams", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	if news := d.send(0, pool.Report{Sightings: []pool.Sighting{{Change: back}}}); len(news.Calls) != 1 {
		t.Errorf("there are %d calls", len(news.Calls))
	}
}

func TestAShardWithNothingToSayKeepsNoEventOpenUnlessItCannotProbe(t *testing.T) {
	for want, quiet := range map[event.Status]pool.Report{event.Undone: {}, event.Open: {Stalled: []event.ID{1}}} {
		d := newDesk()
		d.sight(false, emptied, pool.Votes{})
		d.look(0, 4, 0, 1)
		for range 40 {
			d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 1, Round: 1, Paths: 10_000, Back: 1}}})
			d.send(1, quiet)
			d.pass(time.Second / 2)
		}
		d.want(t, 1, want)
	}
}

func TestAShownEventIsNoEchoOfOneThatGoesOnOrIsFarSmaller(t *testing.T) {
	for name, c := range map[string]struct {
		source event.Status
		paths  int
		want   event.Status
	}{
		"undone":  {event.Undone, 1000, event.Settled},
		"goes on": {event.Open, 1000, event.Open},
		"small":   {event.Undone, 100, event.Open},
	} {
		d := newDesk()
		at := d.now.Add(-5 * time.Minute)
		source := &event.Event{ID: 1, Round: 1, FirstSeen: at, Began: at, Opened: at, Paths: c.paths}
		if source.Status = c.source; c.source == event.Undone {
			source.Closed = d.now
		}
		d.Pool = pool.New(config, []*event.Event{source}, 1, d.now)
		d.sight(false, pool.Roll{Paths: 500, Count: emptied.Count}, pool.Votes{})
		for _, echoes := range []int{0, 0, 0, 30} {
			d.send(0, pool.Report{Tallies: []pool.Tally{{Event: 2, Round: 1, Paths: 1000, Away: 10, Own: 1, Echoes: echoes, EchoesOf: source.FirstSeen}}})
			d.pass(time.Second)
		}
		if e := d.log[2]; e.Opened == 0 || e.Status != c.want {
			t.Errorf("%s: it is %s, shown at %v; want %s", name, e.Status, e.Opened, c.want)
		}
	}
}

func TestAFailureWhosePathsCannotBeAskedSettlesAfterAFurtherDayOfProbing(t *testing.T) {
	d := newDesk()
	d.sight(false, emptied, pool.Votes{})
	d.look(0, 4, 0, 1)
	d.pass(event.HomeKeptFor)
	for range event.HomeKeptFor/time.Second - 1 {
		d.want(t, 1, event.Open)
		d.pass(time.Second)
	}
	d.want(t, 1, event.Settled)
}
