package query

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A shard takes up an edit within a round of its leader. A read waits for that so often, and so long each time.
	editPolls, editPoll = 2000, 2 * time.Millisecond
)

var errEdited = connect.NewError(connect.CodeUnavailable, errors.New("the destinations are being changed, and a shard has yet to catch up: ask again"))

// edition is how far the edits of destinations have come in a shard and, if its labels or other shards matter, in the catalog.
type edition struct{ shard, catalog uint64 }

func (r *read) edition(c *choice) (e edition, err error) {
	err = r.hold(func(s *shard.State) error {
		e = edition{s.Edited(), s.Edited()}
		return nil
	})
	if len(c.Filter.Labels) > 0 || c.Edition != nil {
		e.catalog = r.lastEdit()
	}
	return e, err
}

func (s *Service) lastEdit() (number uint64) {
	s.store.Catalog(func(c *catalog.State) { number = max(c.LastEdit(), c.ForgottenEdits()) })
	return number
}

// editionFor returns the Edition of a choice that is put to some shards.
func (s *Service) editionFor(shards []int) *uint64 {
	if len(shards) < 2 {
		return nil
	}
	return new(s.lastEdit())
}

// errOvertaken says that there is a later edit than a choice's Edition. Only its code crosses between servers.
var errOvertaken = connect.NewError(connect.CodeAborted, errors.New("the destinations have been changed meanwhile"))

// atOneEdition makes an answer again until no edit has come between its shards.
func atOneEdition[Req, Res any](ctx context.Context, answer func(context.Context, Req) (*Res, error), req Req) (*Res, error) {
	const attempts = 20
	for n, began := 0, time.Now(); n < attempts || time.Since(began) < editPolls*editPoll; n++ {
		if res, err := answer(ctx, req); connect.CodeOf(err) != connect.CodeAborted {
			return res, err
		}
	}
	return nil, errEdited
}

// untorn makes an answer about the tracked paths that no edit of the destinations falls within. If one does fall between
// the holds of the first attempt, the next is made in a single hold, which it must keep short.
func untorn[Res any](r *read, c *choice, answer func(*read) (*Res, error)) (res *Res, err error) {
	if c.accounted() || c.At != 0 {
		return answer(r)
	}
	var tried, whole bool
	var confirmed uint64
	var before edition
	attempt := func(r *read) (err error) {
		// A salvaged shard may stay ahead of the catalog.
		if before, err = r.edition(c); err != nil || before.shard < before.catalog || before.shard > max(before.catalog, confirmed) {
			return err
		}
		if res, err = answer(r); err != nil {
			return err
		}
		after, err := r.edition(c)
		tried, whole = true, after == before
		return err
	}
	for range editPolls {
		if tried {
			err = r.step(func(s *shard.State) error {
				return attempt(&read{Service: r.Service, ctx: r.ctx, index: r.index, held: s})
			})
		} else {
			err = attempt(r)
		}
		switch {
		case err == nil && c.Edition != nil && before.catalog > *c.Edition:
			return nil, errOvertaken
		case err != nil || whole:
			return res, err
		case before.shard > before.catalog:
			_, err = r.store.ConfirmCatalog(r.ctx)()
			confirmed = before.shard
		case before.shard < before.catalog:
			time.Sleep(editPoll)
			_, err = r.store.ConfirmShard(r.ctx, r.index)()
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errEdited
}
