package query

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// eventBytes is what an event counts for against the size of an update.
const eventBytes = 6 << 10

// news is the events that a reader has not heard the latest of.
type news struct {
	from   cursor
	events []*event.Event
	// to is where they leave it, unless there is a rest. behind says that the catalog has moved on from there.
	to     bookMark
	behind bool
	rest   *backlog
}

// backlog is how far a reader has come in more events than fit one update. It follows the cursor, after a tilde.
type backlog struct {
	_ struct{} `cbor:",toarray"`
	// The reader has those above Next, and will have the mark Then at the end.
	Next event.ID
	Then bookMark
	// Merged are those that have been kept back for the last part.
	Merged []event.ID
}

// cutBacklog parts a cursor from its backlog's text.
func cutBacklog(text string) (head, tail string) {
	head, tail, _ = strings.Cut(text, "~")
	return head, tail
}

func (b *backlog) after(head string) string { return head + "~" + token(b) }

// news gives a new reader the events that are open, or the one that it asked for.
func (a *answer) news(text, backlogText string, id event.ID) (n news, err error) {
	from, left := cursor{Event: id}, backlog{Next: math.MaxUint64}
	var now bookMark
	if err := parseToken(text, &from); err != nil {
		return n, err
	}
	if err := a.catalog(func(c *catalog.State) { now = markOf(c) }); err != nil {
		return n, err
	}
	if left.Then = now; parseToken(backlogText, &left) != nil || left.Then.Version > now.Version {
		return n, errToken
	}
	if id == 0 {
		most := a.updateBytes/eventBytes + 1
		if text == "" {
			most = math.MaxInt
		}
		if n.events, left.Next, err = a.changedSince(catalog.Sieve{After: from.Book.Version, Live: text == ""}, left.Next, most); left.Next != 0 {
			n.rest = &left
		}
		for _, kept := range left.Merged {
			if e := a.event(kept); e != nil && n.rest == nil {
				n.events = append(n.events, e)
			}
		}
	} else if e, failed := a.anyEvent(id); e != nil && e.Version > from.Book.Version {
		n.events = append(n.events, e)
	} else {
		err = failed
	}
	if err == nil && (from.Event != id || len(from.Shards) > a.countShards() || text != "" && len(from.Shards) < a.store.FirstShards() || from.Book.Version > now.Version) {
		err = errToken
	}
	// A reader has had nothing of the shards that were added since, and is owed all that they have had meanwhile.
	// A new reader is owed all from now, however many updates pass before a shard's accounts have their turn.
	for len(from.Shards) < a.countShards() {
		from.Shards = append(from.Shards, shardMark{Book: bookMark{Version: from.Book.Version, Now: cmp.Or(from.Book.Now, now.Now)}})
	}
	n.events = slices.DeleteFunc(n.events, func(e *event.Event) bool { return !shown(e) || text == "" && id == 0 && e.Status != event.Open })
	n.from, n.to, n.behind = from, left.Then, left.Then.Version < now.Version
	return n, err
}

// changedSince returns, oldest first, the newest that a sieve picks from an ID downwards, and the ID to go on from or zero.
// It reads rows only for a reader that has been away for long.
func (a *answer) changedSince(q catalog.Sieve, from event.ID, most int) (all []*event.Event, next event.ID, err error) {
	for next = from; next != 0 && err == nil && len(all) <= most; {
		var some []*event.Event
		a.store.Catalog(func(c *catalog.State) { some, next, err = c.List(q, next) })
		all, err = append(all, some...), cmp.Or(err, a.ctx.Err())
	}
	if len(all) > most {
		all, next = all[:most], all[most].ID
	}
	slices.Reverse(all)
	return all, next, err
}
