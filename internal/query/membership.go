package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

// numbersAtOnce is the most destinations that one update numbers for one shard.
const numbersAtOnce = 16_384

// bookMark is how far a reader has come in the catalog.
type bookMark struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Now     route.Time
}

func markOf(c *catalog.State) bookMark { return bookMark{Version: c.Events().Version(), Now: c.Now()} }

// missed reports whether the event's round may have been shown only after the mark.
// A ledger fills while its event forms, so a reader then needs all of it, whatever its versions say.
func (m bookMark) missed(e *event.Event) bool { return e.Version > m.Version && e.Opened >= m.Now }

// shardMark is how far a reader has come in one shard, and which events it knew of then.
type shardMark struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Dests   int
	Book    bookMark
}

// cursor holds only replicated counters, so every server takes it, and keeps nothing for the reader.
type cursor struct {
	_      struct{} `cbor:",toarray"`
	Event  event.ID
	Book   bookMark
	Shards []shardMark
}

// news returns the events that a reader has not heard the latest of, and where that leaves it.
// A new reader gets those that are open, or the one that it asked for.
func (a *answer) news(text string, id event.ID) (from cursor, events []*event.Event, to bookMark, err error) {
	from = cursor{Event: id, Shards: make([]shardMark, a.store.Shards())}
	if err := parseToken(text, &from); err != nil {
		return from, nil, to, err
	}
	err = a.catalog(func(c *catalog.State) {
		if to = markOf(c); id == 0 {
			events = c.Events().Since(from.Book.Version)
		} else if e := c.Events().Get(id); e != nil && e.Version > from.Book.Version {
			events = append(events, e)
		}
	})
	if err == nil && (from.Event != id || len(from.Shards) != a.store.Shards() || from.Book.Version > to.Version) {
		err = errToken
	}
	events = slices.DeleteFunc(events, func(e *event.Event) bool { return !shown(e) || text == "" && id == 0 && e.Status != event.Open })
	return from, events, to, err
}

type membersQuestion struct {
	Event  event.ID
	States []ledger.State
	From   shardMark
	// Numbered says that the reader has the numbers of destinations from elsewhere.
	Numbered bool
	// Book is what the reader will know of events once it has this update.
	Book bookMark
}

// GetMembership returns what has changed in events' paths since a cursor.
func (s *Service) GetMembership(ctx context.Context, req *api.MembershipRequest) (*api.MembershipUpdate, error) {
	states, err := parseStates(req.GetStates())
	if err != nil {
		return nil, err
	}
	a, id := s.begin(ctx), event.ID(req.GetEventId())
	from, events, book, err := a.news(req.GetCursor(), id)
	if err != nil {
		return nil, err
	}
	if id != 0 && !shown(s.event(id)) {
		return nil, notFound("there is no event %d", id)
	}
	parts, err := membersOp.askEach(a, s.shardsOf(""), func(index int) *membersQuestion {
		return &membersQuestion{Event: id, States: states, From: from.Shards[index], Numbered: req.GetNoNumberings(), Book: book}
	})
	if err != nil {
		return nil, err
	}
	res, origins := &api.MembershipUpdate{AsOf: a.asOf()}, s.origins()
	for _, e := range events {
		res.Events = append(res.Events, eventMessage(e, origins))
	}
	to := cursor{Event: id, Book: book, Shards: make([]shardMark, len(parts))}
	for i, part := range parts {
		res.Numberings, res.Accounts = append(res.Numberings, part.Numberings...), append(res.Accounts, part.Accounts...)
		res.More = res.More || part.More
		if err := parseToken(part.Cursor, &to.Shards[i]); err != nil {
			return nil, err
		}
	}
	res.Cursor = token(to)
	if id != 0 && !res.More {
		res.More, err = a.overtaken(id, book)
	}
	return res, err
}

// overtaken reports whether an event has been merged or has happened again since a mark. The shards that were asked
// after that left its accounts out, so a reader that stopped here would take a part of them for the whole.
func (a *answer) overtaken(id event.ID, mark bookMark) (yes bool, err error) {
	err = a.catalog(func(c *catalog.State) {
		e := c.Events().Get(id)
		yes = e != nil && (mark.missed(e) || e.Status == event.Merged && e.Version > mark.Version)
	})
	return yes, err
}

// delta is an account's news, not yet encoded.
type delta struct {
	account *api.Account
	ledger.Delta
}

var membersOp = newOp("members", func(r *read, q *membersQuestion) (*api.MembershipUpdate, error) {
	if err := r.reach(q.Book); err != nil {
		return nil, err
	}
	res, to := &api.MembershipUpdate{}, q.From
	var unnumbered []route.Addr
	var deltas []delta
	err := r.step(func(s *shard.State) (err error) {
		_, addrs := s.Table().Numbered()
		if q.From.Version > s.Version() || q.From.Dests < 0 || q.From.Dests > len(addrs) {
			return errToken
		}
		// Accounts wait until the reader can tell what their numbers mean.
		if !q.Numbered {
			unnumbered = addrs[q.From.Dests:]
		}
		if res.More = len(unnumbered) > numbersAtOnce; res.More {
			unnumbered = unnumbered[:numbersAtOnce]
			return nil
		}
		to.Version, to.Book = s.Version(), q.Book
		deltas, err = r.deltas(s, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	if to.Dests += len(unnumbered); len(unnumbered) > 0 {
		res.Numberings = []*api.Numbering{{Shard: uint32(r.index), First: uint32(q.From.Dests), Destinations: wire.Addrs(unnumbered)}}
	}
	for _, d := range deltas {
		d.account.Partial, d.account.Sets = !d.Reset, pathSets(d.only(q.States))
		res.Accounts = append(res.Accounts, d.account)
	}
	res.Cursor = token(to)
	return res, nil
})

// reach brings this server's catalog up to a mark. One that is asked on another's behalf may lag,
// and would leave out the accounts of a round that the reader has been told of.
func (r *read) reach(mark bookMark) (err error) {
	var behind bool
	r.store.Catalog(func(c *catalog.State) { behind = markOf(c).Version < mark.Version })
	if behind {
		_, err = r.store.FreshCatalog(r.ctx)
	}
	return err
}

func (r *read) deltas(s *shard.State, q *membersQuestion) (deltas []delta, err error) {
	ledgers := s.Events()
	if q.Event != 0 {
		ledgers = []*shard.EventLedger{{ID: q.Event}}
	}
	events := make([]*event.Event, len(ledgers))
	r.store.Catalog(func(c *catalog.State) {
		for i, l := range ledgers {
			events[i] = c.Events().Get(l.ID)
		}
	})
	for _, e := range events {
		if !shown(e) || q.Event == 0 && q.From.Version == 0 && e.Status != event.Open && e.Closed < q.Book.Now {
			continue
		}
		since := q.From.Version
		if q.From.Book.missed(e) {
			since = 0
		}
		l, err := ledgerOf(s, roundOf(e), s.Ledger)
		if err != nil {
			return nil, err
		}
		if l == nil || l.Version <= since {
			continue
		}
		for vp, account := range l.Accounts() {
			if account.Version > since {
				name := &api.Account{EventId: uint64(e.ID), Round: uint32(e.Round), VantagePoint: string(vp.Name), Shard: uint32(r.index)}
				deltas = append(deltas, delta{name, account.Since(since)})
			}
		}
	}
	return deltas, nil
}

// only shows the paths of the states that were not asked for as having left the account.
func (d delta) only(states []ledger.State) [ledger.States]*roaring.Bitmap {
	sets, left := d.Paths, roaring.New()
	for state, paths := range sets {
		if paths != nil && !wanted(states, ledger.State(state)) {
			if sets[state] = nil; !d.Reset {
				left.Or(paths)
			}
		}
	}
	if !left.IsEmpty() {
		sets[ledger.None] = left
	}
	return sets
}

type stirredAnswer struct {
	Version uint64
	Events  []event.ID
}

// EventNews returns the events that opened, closed or were recounted since a cursor.
func (s *Service) EventNews(ctx context.Context, req *api.WatchEventsRequest) (*api.WatchEventsResponse, error) {
	a := s.begin(ctx)
	from, events, book, err := a.news(req.GetCursor(), 0)
	if err != nil {
		return nil, err
	}
	parts, err := stirredOp.askEach(a, s.shardsOf(""), func(index int) *uint64 { return &from.Shards[index].Version })
	if err != nil {
		return nil, err
	}
	to, byID := cursor{Book: book}, map[event.ID]*event.Event{}
	for _, e := range events {
		byID[e.ID] = e
	}
	for _, part := range parts {
		to.Shards = append(to.Shards, shardMark{Version: part.Version})
		for _, id := range part.Events {
			if e := s.event(id); byID[id] == nil && shown(e) {
				byID[id] = e
			}
		}
	}
	res := &api.WatchEventsResponse{Cursor: token(to)}
	if len(byID) > 0 {
		events = slices.SortedFunc(maps.Values(byID), func(a, b *event.Event) int { return cmp.Compare(a.ID, b.ID) })
		if res.Events, err = a.tallied(events, filter{}); err != nil {
			return nil, err
		}
	}
	res.AsOf = a.asOf()
	return res, nil
}

var stirredOp = newOp("stirred", func(r *read, since *uint64) (*stirredAnswer, error) {
	res := &stirredAnswer{}
	return res, r.hold(func(s *shard.State) error {
		res.Version = s.Version()
		for _, l := range s.Events() {
			if l.Version > *since {
				res.Events = append(res.Events, l.ID)
			}
		}
		return nil
	})
})
