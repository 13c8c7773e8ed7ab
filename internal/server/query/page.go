package query

import (
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	usualPage   = 1000
	largestPage = 10_000
	// pathsAtOnce is how many paths are read in one hold, which then lasts a few milliseconds at most.
	pathsAtOnce = 256
	// movesAtOnce is the same for an event's paths with their routes, since a prediction can take 50 µs.
	movesAtOnce = 32
	// mostScanned ends a page that finds few items, before its caller gives up on it.
	mostScanned = 200_000
	// mostRewound is the same for the paths of one vantage point whose past is read in order to choose among them.
	mostRewound = 50_000
)

// position is where a listing goes on. Vantage points and destinations keep their numbers for life, at every replica.
type position struct {
	_     struct{} `cbor:",toarray"`
	Shard int
	VP    int
	Dest  routeset.Dest
}

// pageQuestion asks a shard for about Size items.
type pageQuestion struct {
	From position
	Size int
}

type pageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

// turnPage fills a page from one shard after another, and returns the token of the next.
// fill adds a shard's items, and returns their number, with a token unless that shard has no more.
func (a *answer) turnPage(req pageRequest, shards []int, fill func(pageQuestion) (int, string, error)) (string, error) {
	size, err := pageSize(req.GetPageSize(), usualPage, largestPage)
	if err != nil {
		return "", err
	}
	place, _, ok := wire.Unpin(req.GetPageToken())
	if !ok {
		return "", errToken
	}
	from, err := a.positionOf(place, shards[0])
	if err != nil {
		return "", err
	}
	first := slices.Index(shards, from.Shard)
	if first < 0 || from.VP < 0 {
		return "", errToken
	}
	for _, index := range shards[first:] {
		if index != from.Shard {
			from = position{Shard: index}
		}
		if size <= 0 {
			return token(from), nil
		}
		n, next, err := fill(pageQuestion{from, size})
		if next != "" || err != nil {
			return next, err
		}
		size -= n
	}
	return "", nil
}

// inTurn is a fill for turnPage that asks one shard at a time. If the first does not fill the page, the rest are confirmed together.
func (a *answer) inTurn(shards []int, fill func(pageQuestion) (int, string, error)) func(pageQuestion) (int, string, error) {
	asked := 0
	return func(page pageQuestion) (int, string, error) {
		if asked++; asked == 2 {
			a.warm(shards[slices.Index(shards, page.From.Shard):])
		}
		return fill(page)
	}
}

func (a *answer) positionOf(token string, firstShard int) (position, error) {
	from := position{Shard: firstShard}
	place, named := wire.ParsePlace(token)
	if !named {
		err := parseToken(token, &from)
		return from, err
	}
	found, err := positionOp.ask(a, a.shardOf(place.VP), &pathQuestion{Path: Path{place.VP, place.Dest}})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return from, errToken
	} else if err != nil {
		return from, err
	}
	return *found, nil
}

var positionOp = pathOp("position", func(p heldPath, _ *pathQuestion) (*position, error) {
	return &position{Shard: p.index, VP: p.vp.Index, Dest: p.dest}, nil
})

// vantagePoints returns the span of State.VPs that holds the one named, or all if none is.
func (r *read) vantagePoints(only route.VP) (lo, hi int, err error) {
	err = r.hold(func(s *shard.State) error {
		if hi = len(s.VPs()); only == "" {
			return nil
		}
		if s.VP(only) == nil {
			return unknownVP(only)
		}
		lo, hi = s.VP(only).Index, s.VP(only).Index+1
		return nil
	})
	return lo, hi, err
}

// batch is as many of one vantage point's paths as are read in one hold.
type batch struct {
	_     struct{} `cbor:",toarray"`
	VP    int
	Dests []routeset.Dest
}

// chooseFunc picks a vantage point's paths from first on. It may stop once it has enough, and then returns where, which is never zero.
type chooseFunc func(vp int, first routeset.Dest, enough int) (paths *roaring.Bitmap, rest routeset.Dest, err error)

// skipFunc returns the first vantage point from one on that may have chosen paths, or end.
type skipFunc func(from, end int) (int, error)

func skipNone(from, _ int) (int, error) { return from, nil }

// walk goes through a shard's paths for one page. take is given the chosen ones in batches, and says how many items each makes.
// It returns a token unless it came to the shard's end.
func (r *read) walk(only route.VP, page pageQuestion, skip skipFunc, choose chooseFunc, take func(batch) (int, error)) (string, error) {
	lo, hi, err := r.vantagePoints(only)
	if err != nil {
		return "", err
	}
	room, scanned, began := page.Size, 0, r.store.Now()
	full := func(since route.Time) bool {
		return room <= 0 || scanned >= mostScanned || r.store.Now().Sub(since) > time.Second/4
	}
	for vp := max(lo, page.From.VP); vp < hi; vp++ {
		if vp, err = skip(vp, hi); vp == hi || err != nil {
			return "", err
		}
		var first routeset.Dest
		if vp == page.From.VP {
			first = page.From.Dest
		}
		chosen, unread, err := choose(vp, first, room)
		if err != nil {
			return "", err
		}
		// However long choosing took, the next page would have to do it again.
		rest, chosenAt := chosen.Iterator(), r.store.Now()
		for rest.AdvanceIfNeeded(uint32(first)); rest.HasNext(); {
			if scanned > 0 && full(chosenAt) {
				return token(position{Shard: r.index, VP: vp, Dest: routeset.Dest(rest.PeekNext())}), nil
			}
			dests := make([]routeset.Dest, 0, min(room, pathsAtOnce))
			for len(dests) < cap(dests) && rest.HasNext() {
				dests = append(dests, routeset.Dest(rest.Next()))
			}
			n, err := take(batch{VP: vp, Dests: dests})
			if err != nil {
				return "", err
			}
			room, scanned = room-n, scanned+len(dests)
		}
		if unread != 0 {
			return token(position{Shard: r.index, VP: vp, Dest: unread}), nil
		}
		if vp+1 < hi && room > 0 && full(began) {
			return token(position{Shard: r.index, VP: vp + 1}), nil
		}
	}
	return "", nil
}
