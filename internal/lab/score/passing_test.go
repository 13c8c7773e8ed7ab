package score

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

const letGoAt = 15 * time.Second

// giver has its second event report the stale imports until letGoAt, and serves them as current from soon after. It has a third event too.
type giver struct {
	*player
	// The third is shown from a time, has a status from letGoAt on, and may have those paths.
	from   time.Duration
	status event.Status
	takes  bool
}

func (g giver) News(ctx context.Context) ([]Event, []Account, error) {
	events, accounts, err := g.player.News(ctx)
	for i := range accounts {
		if accounts[i].Event == 2 && g.since(letGoAt) {
			accounts[i].Paths = States{}
		}
	}
	if len(events) == 0 || g.now < g.from {
		return events, accounts, err
	}
	third := events[0]
	if third.ID = 3; g.since(letGoAt) && third.Status == event.Open {
		third.Status = g.status
	}
	for vp, paths := range g.alsoReport {
		if !g.takes {
			paths = roaring.BitmapOf(roaring.Flip(paths, 0, uint64(len(g.net.Dests))).Minimum())
		}
		accounts = append(accounts, Account{third.ID, 1, vp, States{ledger.InferredChanged: paths}})
	}
	return append(events, third), accounts, err
}

func (g giver) Current(ctx context.Context, paths []Path) ([]Standing, error) {
	all, err := g.player.Current(ctx, paths)
	for i := range all {
		all[i].Current = all[i].Current && g.since(letGoAt+delay)
	}
	return all, err
}

func TestOnlyASplitEndsAnOpenEventsDoubtOnAPath(t *testing.T) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		giver
		wrong bool
	}{
		"passed to an event that is over":          {giver{from: letGoAt, status: event.Undone, takes: true}, false},
		"passed to an open event":                  {giver{from: letGoAt, status: event.Open, takes: true}, true},
		"taken back as another event is shown":     {giver{from: letGoAt, status: event.Undone}, true},
		"left to an event that has had it as well": {giver{status: event.Undone, takes: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.player = newPlayer(net, cheats{alsoReport: net.Stale(), trustStale: true})
			if r, _ := c.play(t, c.giver, false); (r.WrongCurrent > 0) != c.wrong {
				t.Errorf("%d routes count as wrongly current:\n%s", r.WrongCurrent, show(r))
			}
		})
	}
}
