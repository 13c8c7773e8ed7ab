package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An update must stay under the 4 MiB that gRPC clients accept, so the shards share updateBytes.
const (
	updateBytes = 3 << 20
	// accountBytes is the most that an account takes besides its sets.
	accountBytes = 256
)

// bookMark is how far a reader has come in the catalog.
type bookMark struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Now     route.Time
}

func markOf(c *catalog.State) bookMark { return bookMark{Version: c.Events().Version(), Now: c.Now()} }

// missed reports whether the event's round may have been shown only after the mark.
// A ledger fills while its event forms, so a reader then needs all of it, whatever its versions say.
func (m bookMark) missed(e *event.Event) bool {
	return e.Shown > m.Version || e.Shown == 0 && e.Version > m.Version && e.Opened >= m.Now
}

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

// midway is how far a reader has come in a shard's news that took more than one update. It follows the cursor, after a dot.
type midway struct {
	_ struct{} `cbor:",toarray"`
	// The reader has the accounts before this event and vantage point.
	Event event.ID
	VP    int
	// Then is the mark that it will have at the end: that of the first part, since those accounts are no newer.
	Then shardMark
}

type membersQuestion struct {
	Event  event.ID
	States []ledger.State
	From   shardMark
	Midway *midway
	// Room is about how many bytes the answer may have.
	Room int
	// Numbered says that the reader has the numbers of destinations from elsewhere.
	Numbered bool
	// Book is what the reader will know of events once it has this update.
	Book bookMark
	// Merged lists the merged events that it is to hear of.
	Merged []event.ID
	// Like, if set, is a run that the reader is being sent. A shard that would go on so answers with an empty numbering.
	Like *run `cbor:",omitempty"`
}

// GetMembership returns what has changed in events' paths since a cursor.
func (s *Service) GetMembership(ctx context.Context, req *api.MembershipRequest) (*api.MembershipUpdate, error) {
	return s.membership(ctx, req, takesAlike(ctx) && !s.store.Mixed())
}

func (s *Service) membership(ctx context.Context, req *api.MembershipRequest, alike bool) (*api.MembershipUpdate, error) {
	states, err := parseStates(req.GetStates())
	if err != nil {
		return nil, err
	}
	a, id := s.begin(ctx), event.ID(req.GetEventId())
	head, tail := cutBacklog(req.GetCursor())
	text, unfinished, _ := strings.Cut(head, ".")
	midways := map[int]*midway{}
	if parseToken(unfinished, &midways) != nil || midways == nil {
		return nil, errToken
	}
	n, err := a.news(text, tail, id)
	if err != nil {
		return nil, err
	} else if n.rest != nil {
		return a.eventsAlone(n, head), nil
	}
	from, events, book := n.from, n.events, n.to
	if e, err := s.anyEvent(id); id != 0 && !shown(e) && lastShown(e) == nil {
		return nil, cmp.Or(err, notFound("there is no event %d", id))
	}
	var merged, unmerged []event.ID
	for _, e := range events {
		if e.Status == event.Merged {
			merged = append(merged, e.ID)
		}
	}
	ask := func(like *run, room int) ([]*api.MembershipUpdate, error) {
		return membersOp.askEach(a, a.shardsOf(""), func(index int) *membersQuestion {
			return &membersQuestion{
				Event: id, States: states, From: from.Shards[index], Midway: midways[index], Room: room / len(from.Shards),
				Numbered: req.GetNoNumberings(), Book: book, Merged: merged, Like: like,
			}
		})
	}
	var like *run
	var shared []*api.Numbering
	parts, err := ask(nil, s.updateBytes)
	if err == nil && alike {
		shared = make([]*api.Numbering, 1)
		like, shared[0], err = a.patternFor(parts)
	}
	if like == nil {
		shared = nil
	} else {
		parts, err = ask(like, s.updateBytes/2)
	}
	if err != nil {
		return nil, err
	}
	res, origins := &api.MembershipUpdate{AsOf: a.asOf(), More: n.behind}, s.origins()
	to, size := cursor{Event: id, Book: book, Shards: from.Shards}, proto.Size(&api.MembershipUpdate{Numberings: shared})
	for i, part := range parts {
		// A shard sends at least one account, however large.
		if size > 0 && size+proto.Size(part) > s.updateBytes*7/6 {
			res.More = true
			continue
		}
		for _, numbering := range part.GetNumberings() {
			if len(numbering.GetDestinations()) > 0 {
				res.Numberings = append(res.Numberings, numbering)
			} else if numbering.GetShard() != shared[0].GetShard() {
				shared = append(shared, numbering)
			}
		}
		res.Accounts = append(res.Accounts, part.Accounts...)
		res.More, size = res.More || part.More, size+proto.Size(part)
		var reached shardCursor
		if err := parseToken(part.Cursor, &reached); err != nil {
			return nil, err
		}
		if to.Shards[i], midways[i] = reached.Mark, reached.Midway; reached.Midway == nil {
			delete(midways, i)
		}
		unmerged = append(unmerged, reached.Unmerged...)
	}
	res.Numberings = append(shared, res.Numberings...)
	// A reader drops a merged event's paths. So it hears of the merge only once every shard has passed them on.
	for _, e := range events {
		if slices.Contains(unmerged, e.ID) {
			to.Book.Version = min(to.Book.Version, e.Version-1)
		} else {
			res.Events = append(res.Events, eventMessage(e, origins))
		}
	}
	if res.Cursor = token(to); len(midways) > 0 {
		res.Cursor += "." + token(midways)
	}
	if id != 0 && !res.More {
		res.More, err = a.overtaken(id, book)
	}
	return res, err
}

// eventsAlone is an update from a backlog. The accounts wait for its end, and so does a merge that a shard may not have done yet.
func (a *answer) eventsAlone(n news, head string) *api.MembershipUpdate {
	res, origins := &api.MembershipUpdate{AsOf: a.asOf(), More: true}, a.origins()
	for _, e := range n.events {
		if e.Status == event.Merged && n.to.Now.Sub(e.Closed) < time.Minute {
			n.rest.Merged = append(n.rest.Merged, e.ID)
		} else {
			res.Events = append(res.Events, eventMessage(e, origins))
		}
	}
	res.Cursor = n.rest.after(head)
	return res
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

// shardCursor is the cursor of one shard's part of an update.
type shardCursor struct {
	Mark   shardMark
	Midway *midway
	// Unmerged lists those of the question's merged events whose paths the shard has yet to pass on.
	Unmerged []event.ID
}

// delta is an account's news, not yet encoded.
type delta struct {
	account *api.Account
	ledger.Delta
}

var membersOp = newOp("members", func(r *read, q *membersQuestion) (*api.MembershipUpdate, error) {
	res, to := &api.MembershipUpdate{}, q.From
	var unnumbered []route.Addr
	var deltas []delta
	var rest *midway
	var unmerged []event.ID
	var alike bool
	var err error
	if q.Like != nil && q.Like.First == q.From.Dests {
		if alike, err = r.has(*q.Like); err != nil {
			return nil, err
		}
	}
	err = r.step(func(s *shard.State) (err error) {
		unmerged = slices.DeleteFunc(slices.Clone(q.Merged), func(id event.ID) bool { return s.Event(id) == nil || s.Event(id).Closed })
		_, addrs := s.Table().Numbered()
		if q.From.Version > s.Version() || q.From.Dests < 0 || q.From.Dests > len(addrs) {
			return errToken
		}
		// Accounts wait until the reader can tell what their numbers mean.
		if alike {
			res.More, rest = true, q.Midway
			return nil
		} else if !q.Numbered {
			unnumbered = addrs[q.From.Dests:]
		}
		most, room := numbersThatFit(unnumbered[:min(len(unnumbered), numbersAtOnce)], q.Room)
		if res.More = len(unnumbered) > most; res.More {
			unnumbered, rest = unnumbered[:most], q.Midway
			return nil
		}
		begun := cmp.Or(q.Midway, &midway{Then: shardMark{Version: s.Version(), Book: q.Book}})
		if deltas, rest, err = r.deltas(s, q, begun, room); rest == nil {
			to.Version, to.Book = begun.Then.Version, begun.Then.Book
		}
		res.More = rest != nil || begun.Then.Version != s.Version() || begun.Then.Book.Version != q.Book.Version
		return err
	})
	if err != nil {
		return nil, err
	}
	if alike {
		to.Dests += q.Like.Length
	}
	if to.Dests += len(unnumbered); to.Dests > q.From.Dests {
		res.Numberings = []*api.Numbering{{Shard: uint32(r.index), First: uint32(q.From.Dests), Destinations: wire.Addrs(unnumbered)}}
	}
	for _, d := range deltas {
		d.account.Partial, d.account.Sets = !d.Reset, pathSets(d.only(q.States))
		res.Accounts = append(res.Accounts, d.account)
	}
	res.Cursor = token(shardCursor{to, rest, unmerged})
	return res, nil
})

// deltas returns the news of the accounts from a place on, as far as there is room, and where that leaves off.
func (r *read) deltas(s *shard.State, q *membersQuestion, from *midway, room int) (deltas []delta, rest *midway, err error) {
	ids, unread := []event.ID{q.Event}, event.ID(0)
	if q.Event == 0 {
		// A new reader is owed nothing from before its first update.
		read := cmp.Or(q.From.Book.Now, from.Then.Book.Now, s.Now())
		ids, unread, err = s.Revised(q.From.Version, read, from.Event, 1+max(room, 0)/accountBytes)
	}
	events := make([]*event.Event, len(ids))
	r.store.Catalog(func(c *catalog.State) {
		for i := 0; i < len(ids) && err == nil; i++ {
			events[i], err = c.Event(ids[i])
		}
	})
	if err != nil {
		return nil, nil, err
	}
	for _, e := range events {
		if !shown(e) || e.ID < from.Event || q.Event == 0 && q.From.Version == 0 && e.Status != event.Open && e.Closed < cmp.Or(q.From.Book.Now, from.Then.Book.Now) {
			continue
		}
		since := q.From.Version
		if q.From.Book.missed(e) {
			since = 0
		}
		l, err := ledgerOf(s, roundOf(e), s.Ledger)
		if err != nil {
			return nil, nil, err
		}
		if l == nil || l.Version <= since {
			continue
		}
		for vp, account := range l.Accounts() {
			if account.Version <= since || e.ID == from.Event && vp.Index < from.VP {
				continue
			}
			name := &api.Account{EventId: uint64(e.ID), Round: uint32(e.Round), VantagePoint: string(vp.Name), Shard: uint32(r.index)}
			d := delta{name, account.Since(since)}
			if room -= d.size(q.States); room < 0 && len(deltas) > 0 {
				return deltas, &midway{Event: e.ID, VP: vp.Index, Then: from.Then}, nil
			}
			deltas = append(deltas, d)
		}
	}
	if unread != 0 {
		rest = &midway{Event: unread, Then: from.Then}
	}
	return deltas, rest, nil
}

func (d delta) size(states []ledger.State) int {
	n := accountBytes
	for state, paths := range d.Paths {
		if paths != nil && (!d.Reset || wanted(states, ledger.State(state))) {
			n += int(paths.GetSerializedSizeInBytes())
		}
	}
	return n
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
	head, tail := cutBacklog(req.GetCursor())
	n, err := a.news(head, tail, 0)
	if err != nil {
		return nil, err
	}
	res, events, byID := &api.WatchEventsResponse{}, n.events, map[event.ID]*event.Event{}
	if n.rest != nil {
		res.Cursor = n.rest.after(head)
	} else {
		recounted, marks, err := a.recounted(n.from)
		if err != nil {
			return nil, err
		}
		res.Cursor, events = token(cursor{Book: n.to, Shards: marks}), append(events, recounted...)
	}
	for _, e := range events {
		if shown(e) {
			byID[e.ID] = e
		}
	}
	if len(byID) > 0 {
		events = nil
		for _, id := range slices.Sorted(maps.Keys(byID)) {
			// A merge withdraws only its own round. The last word on the event is then the round before, as in a listing.
			e := byID[id]
			if events = append(events, e); e.Status == event.Merged && lastShown(e) != nil {
				events = append(events, lastShown(e))
			}
		}
		if res.Events, err = a.tallied(events, filter{}); err != nil {
			return nil, err
		}
	}
	res.AsOf = a.asOf()
	return res, nil
}

// recounted returns the events whose counts have changed since a cursor, and how far that leaves it in each shard.
func (a *answer) recounted(from cursor) (events []*event.Event, marks []shardMark, err error) {
	var counting bool
	a.store.Catalog(func(c *catalog.State) {
		events = c.Events().Pick(func(e *event.Event) bool {
			counting = counting || !e.Counted()
			return e.Total != nil && e.Total.Version > from.Book.Version && (from.Book.Version > 0 || e.Status.Live())
		})
	})
	if !counting || a.totalsStand() {
		return events, from.Shards, nil
	}
	parts, err := stirredOp.askEach(a, a.shardsOf(""), func(index int) *uint64 { return &from.Shards[index].Version })
	if err != nil {
		return nil, nil, err
	}
	for _, part := range parts {
		marks = append(marks, shardMark{Version: part.Version})
		for _, id := range part.Events {
			// A ledger lingers after its round. Its final total comes through the catalog, and is no news to a watch that began later.
			if e := a.event(id); e != nil && (e.Status.Live() || from.Book.Version > 0 && !e.Counted()) {
				events = append(events, e)
			}
		}
	}
	return events, marks, nil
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
