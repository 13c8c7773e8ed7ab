package lead

import (
	"sync"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// tray is all that the two loops share. It is never locked while the planner runs.
type tray struct {
	sync.Mutex
	news    news
	briefed uint64
	probers map[route.VP]*Prober

	// findings and hungry wait for the planner: what each entry stored, and the probers that asked for orders.
	findings [][]shard.Finding
	hungry   []*Prober
	// decisions wait for a round. The planner is not asked again while any are uncommitted, since it reads them back.
	decisions   *shard.Decisions
	uncommitted bool
	work        uint64
}

// news is what Brief took from the catalog.
type news struct {
	rules   *catalog.Rules
	origins *asn.Table
	hints   []catalog.Hint
	// events holds those that the planner has not had.
	events []*event.Event
}

func (t *tray) with(f func()) {
	t.Lock()
	defer t.Unlock()
	f()
}

// Brief quickly takes what is new in the local replica of the catalog, which must be held still. Either loop may call it.
func (l *Leader) Brief(cat *catalog.State) {
	t := &l.tray
	t.Lock()
	defer t.Unlock()
	t.news.rules, t.news.origins, t.news.hints = cat.Rules(), cat.Origins(), cat.Hints()
	if book := cat.Events(); book.Version() > t.briefed {
		t.news.events = append(t.news.events, book.Since(t.briefed)...)
		t.briefed = book.Version()
	}
}
