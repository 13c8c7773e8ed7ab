package bestpath

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func numbered(from, to int) (prefixes []netip.Prefix) {
	for i := from; i < to; i++ {
		prefixes = append(prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(i >> 16), byte(i >> 8), byte(i), 0}), 24))
	}
	return prefixes
}

func via(path ...route.ASN) Way {
	return Way{Next: route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(path[0])})), Path: path}
}

// reader is a planner that follows one feed.
type reader struct {
	*Feeds
	Cursor
}

func follow(fs *Feeds, f *Feed) *reader { return &reader{fs, Cursor{Feed: f.router.ID}} }

func (r *reader) read(now time.Time) (moves []string) {
	for _, news := range r.Answer(now, &Question{Since: []Cursor{r.Cursor}}).News {
		r.Cursor = news.Cursor
		for _, m := range news.Moves {
			moves = append(moves, fmt.Sprint(m.Prefixes, m.From.Path, m.To.Path))
		}
	}
	return moves
}

func (r *reader) expect(t *testing.T, now time.Time, want ...string) {
	t.Helper()
	if got := r.read(now); !slices.Equal(got, want) {
		t.Errorf("the moves are %q, want %q", got, want)
	}
}

func TestOnlyAChangeOfAKnownPrefixIsAMove(t *testing.T) {
	fs := New(0)
	table := fs.Connect().Open()
	r := follow(fs, table.Feed)
	table.Update(epoch, numbered(0, 2), via(1, 9))
	table.Update(epoch, numbered(2, 3), via(2, 9))
	table.Update(epoch, numbered(0, 1), via(1, 9))
	table.Update(epoch, numbered(7, 8), Way{Withdrawn: true})
	r.expect(t, epoch)
	table.Update(epoch, numbered(0, 4), via(3, 4, 9))
	r.expect(t, epoch, "[0.0.0.0/24 0.0.1.0/24] [1 9] [3 4 9]", "[0.0.2.0/24] [2 9] [3 4 9]")
	table.Update(epoch, numbered(3, 4), Way{Withdrawn: true})
	table.Update(epoch, numbered(3, 4), via(1, 9))
	r.expect(t, epoch, "[0.0.3.0/24] [3 4 9] []", "[0.0.3.0/24] [] [1 9]")
	r.expect(t, epoch)
}

func TestARouterThatConnectsAgainMovesNothing(t *testing.T) {
	fs := New(0)
	first := fs.Connect().Open()
	first.Update(epoch, numbered(0, 9), via(1, 9))
	first.Disconnect()
	second := fs.Connect().Open()
	second.Update(epoch, numbered(0, 9), via(2, 9))
	follow(fs, first.Feed).expect(t, epoch)
	follow(fs, second.Feed).expect(t, epoch)
	if routers := fs.Answer(epoch, &Question{Routers: true}).Routers; len(routers) != 1 || routers[0].ID == first.router.ID || fs.pages != 1 {
		t.Errorf("the routers are %v, in %d pages", routers, fs.pages)
	}
}

func TestALostNeighboursRoutesAreWithdrawn(t *testing.T) {
	fs := New(0)
	f := fs.Connect()
	lost, replaced := f.Open(), f.Open()
	lost.Update(epoch, numbered(0, 2), via(1, 9))
	replaced.Update(epoch, numbered(0, 2), via(2, 9))
	lost.Close(epoch, true)
	replaced.Close(epoch, false)
	follow(fs, f).expect(t, epoch, "[0.0.0.0/24 0.0.1.0/24] [1 9] []")
	if f.routes+f.pages+fs.pages != 0 {
		t.Errorf("%d routes in %d pages are left", f.routes, fs.pages)
	}
}

func TestANewLeaderHearsRecentMovesAgain(t *testing.T) {
	fs := New(0)
	table := fs.Connect().Open()
	table.Update(epoch, numbered(0, 2), via(1, 9))
	table.Update(epoch, numbered(0, 1), via(2, 9))
	table.Update(epoch.Add(time.Minute), numbered(1, 2), via(2, 9))
	follow(fs, table.Feed).expect(t, epoch.Add(time.Minute), "[0.0.0.0/24] [1 9] [2 9]", "[0.0.1.0/24] [1 9] [2 9]")
	follow(fs, table.Feed).expect(t, epoch.Add(Life+time.Second), "[0.0.1.0/24] [1 9] [2 9]")
}

func TestWhatNoPlannerWillHearOfIsHandedBack(t *testing.T) {
	fs := New(0)
	table := fs.Connect().Open()
	table.Describe(Router{Chosen: true})
	table.Update(epoch, numbered(0, 2), via(1, 9))
	if untold := table.Update(epoch, numbered(0, 1), via(2, 9)); len(untold) != 1 {
		t.Errorf("with nobody asking, %v are untold", untold)
	}
	follow(fs, table.Feed).read(epoch)
	if untold := table.Update(epoch, numbered(0, 3), via(2, 9)); !slices.Equal(untold, numbered(2, 3)) {
		t.Errorf("%v are untold, and only the last is new", untold)
	}
	if untold := table.Update(epoch.Add(time.Minute), numbered(0, 1), via(3, 9)); len(untold) != 1 {
		t.Errorf("with the planner gone, %v are untold", untold)
	}
}

func TestAnEndlessFeedCostsOnlyItself(t *testing.T) {
	fs := New(0)
	endless, sound := fs.Connect().Open(), fs.Connect().Open()
	sound.Update(epoch, numbered(0, 1), via(1, 9))
	endless.routes, endless.Feed.routes = MostRoutes-1000, MostRoutes-1000
	all := numbered(0, 2000)
	// Each path is new, so that their numbers must be swept.
	for i := range 1<<20 + 1000 {
		endless.Update(epoch, all[i%len(all):][:1], via(2, route.ASN(100+i)))
	}
	if endless.Feed.routes != MostRoutes || endless.log.size > MostLogged || len(fs.tails.numbers) > 1<<20 {
		t.Errorf("it has %d routes, %d moves and %d paths", endless.Feed.routes, endless.log.size, len(fs.tails.numbers))
	}
	sound.Update(epoch, numbered(0, 1), via(3, 9))
	a := fs.Answer(epoch, &Question{Since: []Cursor{{Feed: endless.router.ID}, {Feed: sound.router.ID}}})
	if len(a.News) != 2 || len(a.News[0].Moves) > mostAnswered/2 || fmt.Sprint(a.News[1].Moves[0].From.Path) != "[1 9]" {
		t.Errorf("the answer has %d feeds, and %d moves of the endless one", len(a.News), len(a.News[0].Moves))
	}
}

func BenchmarkUpdate(b *testing.B) {
	table, all := New(0).Connect().Open(), numbered(0, 250_000)
	for i := 0; b.Loop(); i++ {
		table.Update(epoch, all[i*4%len(all):][:4], via(route.ASN(1+i%7), route.ASN(100+i%50_000)))
	}
}
