package lead

import (
	"sync"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// tray is all that the two loops share. It is never locked while the planner runs.
type tray struct {
	sync.Mutex
	news     news
	probers  map[route.VP]*Prober
	excluded exclusions

	// findings and hungry wait for the planner: what each entry stored, and the probers that asked for orders.
	findings [][]shard.Finding
	hungry   []*Prober
	// decisions wait for a round. The planner is not asked again while any are uncommitted, since it reads them back.
	decisions   *shard.Decisions
	uncommitted bool
	work        uint64
	// decidedUpTo is the version of the events that the planner knew at its latest decision, and revised their latest Revised.
	decidedUpTo, revised uint64
}

// news is what Brief took from the catalog.
type news struct {
	rules     *catalog.Rules
	origins   *asn.Table
	weights   *catalog.Weights
	watchlist *watchlist.List
	passing   []route.Addr
	hints     []catalog.Hint
	edits     []*edit.Edit
	common    []route.Addr
	placement catalog.Placement
	// forgotten is the number of the last edit before those.
	forgotten uint64
	// removals are what is left of the forgotten edits after removalsAfter.
	removals      []*edit.Edit
	removalsAfter uint64
	// roll is what rollSetting says. It is replaced and never modified.
	roll        roll
	rollSetting []byte
	// wants says that the catalog records those. exceptions is a copy of them, while a shard that has gone back needs it.
	wants      bool
	exceptions *target.Saved
	// compared says that the shard's common list has been checked against this one.
	compared bool
	// events holds those that the planner has not had.
	events []*event.Event
	// briefed says that with those it has had all.
	briefed bool
	// version is that of the book of events, and current when all this was last known to be up to date.
	version uint64
	current lease.Mono
}

func (t *tray) with(f func()) {
	t.Lock()
	defer t.Unlock()
	f()
}

// forgetPlanner drops what waits for the planner, so that another is told everything afresh. The tray must be locked.
func (t *tray) forgetPlanner() {
	t.findings, t.hungry, t.news.events, t.news.version, t.news.briefed = nil, nil, nil, 0, false
	for _, p := range t.probers {
		p.adopted, p.want, p.inHand, p.orders = false, nil, nil, nil
	}
}

// Brief quickly takes what is new in the local replica of the catalog, which must be held still. Either loop may call it.
func (l *Leader) Brief(cat *catalog.State) {
	t := &l.tray
	t.Lock()
	defer t.Unlock()
	if l.cfg.CatalogCurrent != nil {
		t.news.current = l.cfg.CatalogCurrent()
	}
	first := t.news.rules == nil
	t.news.rules, t.news.origins, t.news.weights, t.news.hints = cat.Rules(), cat.Origins(), cat.Weights(), cat.Hints()
	t.news.watchlist, t.news.passing = cat.Watchlist(), cat.Passing()
	t.news.edits, t.news.common, t.news.briefed = cat.Edits(), cat.Common(), true
	t.news.placement, t.news.forgotten = cat.Placement(), cat.ForgottenEdits()
	t.news.removalsAfter, t.news.removals = cat.Removals()
	t.news.readRoll(cat.Setting(rollKey(l.cfg.Plan.Shard)))
	if t.news.wants = cat.Wanted() != nil; first {
		l.noteExceptions(cat)
	}
	if book := cat.Events(); book.Version() > t.news.version {
		t.news.events = append(t.news.events, book.Since(t.news.version)...)
		if t.news.version == 0 {
			t.news.events = l.withFiled(cat, t.news.events)
		}
		t.news.version = book.Version()
	}
}

// adrift reports whether what Brief took is too old to probe by. The tray must be locked.
func (l *Leader) adrift(now Now) bool {
	return l.cfg.CatalogCurrent != nil && now.Mono-l.tray.news.current > AdriftAfter
}

// watermark returns the one for the next entry, or nil if the log has it, and whether it is worth an entry of its own.
// The tray must be locked.
func (l *Leader) watermark(now Now) (mark *shard.Watermark, urgent bool) {
	mark, last := &shard.Watermark{Events: l.tray.decidedUpTo, Adrift: l.adrift(now)}, l.state.Watermark()
	// With none the shard goes by its ledgers, and a first one of zero would make it seem behind with every event.
	if last != nil && *last == *mark || last == nil && *mark == (shard.Watermark{}) && l.tray.news.version > 0 {
		return nil, false
	}
	return mark, last == nil || last.Adrift != mark.Adrift || last.Events < l.tray.revised
}
