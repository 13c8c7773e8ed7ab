package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// op is a question that one shard can answer alone.
type op[Req, Res any] struct {
	name string
	run  func(*read, *Req) (*Res, error)
}

// brief is a question that a shard answers in a moment. One goroutine then asks them all, in the order of their numbers.
type brief interface{ brief() bool }

// pooled is a question in which the shards of one server add up a part of their answers. It is put with askAll.
// Once they have all answered, sumUp is called with each one's answer, and moves the sums into the first.
type pooled[Res any] interface{ sumUp(*Res) }

func newOp[Req, Res any](name string, run func(*read, *Req) (*Res, error)) op[Req, Res] {
	o := op[Req, Res]{name, run}
	forwarded[name] = o.serve
	return o
}

// ask puts the question to one shard, wherever it is.
func (o op[Req, Res]) ask(a *answer, index int, req *Req) (*Res, error) {
	absent, err := a.confirm([]int{index})
	if err != nil {
		return nil, err
	} else if len(absent) == 0 {
		return o.run(a.read(index), req)
	}
	parts, err := o.forward(a, "", absent, func(int) *Req { return req })
	return parts[index], err
}

// askEach puts a question to several shards at once, and returns their answers in the same order.
// The shards that one other server holds share one call.
func (o op[Req, Res]) askEach(a *answer, shards []int, req func(index int) *Req) ([]*Res, error) {
	here, elsewhere := a.byServer(shards)
	all := make([]*Res, len(shards))
	var group errgroup.Group
	keep := func(parts map[int]*Res, err error) error {
		for i, index := range shards {
			if part := parts[index]; part != nil {
				all[i] = part
			}
		}
		return err
	}
	for _, theirs := range elsewhere {
		group.Go(func() error { return keep(o.forwardToAny(a, theirs, req)) })
	}
	parts, absent, err := o.askHere(a, here, req)
	if err = keep(parts, err); err == nil && len(absent) > 0 {
		err = keep(o.forward(a, "", absent, req))
	}
	return all, cmp.Or(err, group.Wait())
}

func (o op[Req, Res]) askAll(a *answer, shards []int, req *Req) ([]*Res, error) {
	return o.askEach(a, shards, func(int) *Req { return req })
}

// askHere asks those of some shards that this server holds, and names the others.
func (o op[Req, Res]) askHere(a *answer, shards []int, req func(index int) *Req) (parts map[int]*Res, absent []int, err error) {
	if len(shards) == 0 {
		return nil, nil, nil
	}
	if absent, err = a.confirm(shards); err != nil {
		return nil, nil, err
	}
	held := slices.DeleteFunc(slices.Sorted(slices.Values(shards)), func(index int) bool { return slices.Contains(absent, index) })
	answers, workers := make([]*Res, len(held)), min(len(held), cap(a.slots))
	if q, ok := any(req(shards[0])).(brief); ok && q.brief() {
		workers = 1
	}
	var taken atomic.Int64
	work := func() (err error) {
		for i := taken.Add(1) - 1; int(i) < len(held); i = taken.Add(1) - 1 {
			if answers[i], err = o.run(a.read(held[i]), req(held[i])); err != nil {
				taken.Store(int64(len(held)))
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	for range workers - 1 {
		others.Go(work)
	}
	if err := cmp.Or(work(), others.Wait()); err != nil {
		return nil, nil, err
	}
	parts = make(map[int]*Res, len(held))
	for i, index := range held {
		if q, ok := any(req(index)).(pooled[Res]); ok {
			q.sumUp(answers[i])
		}
		parts[index] = answers[i]
	}
	return parts, absent, nil
}

// read is an op's access to a shard and the catalog, which have been brought up to date.
type read struct {
	*Service
	ctx   context.Context
	index int
	// held is set if the shard is held for the whole op.
	held *shard.State
	// short is set for an op that takes no turns.
	short bool
}

// hold holds the shard still for a short answer.
func (r *read) hold(f func(*shard.State) error) error {
	if r.held != nil {
		return f(r.held)
	}
	return r.store.Shard(r.index, f)
}

// holdToPredict is hold for what may predict routes from some books. A large one that has grown needs tens of milliseconds
// for its model, in which a shard that was held would save no results and answer nobody.
func (r *read) holdToPredict(books func(*shard.State) []*detour.Book, f func(*shard.State) error) error {
	var builds []func()
	err := r.hold(func(s *shard.State) error {
		for _, book := range books(s) {
			if build := book.Unbuilt(); build != nil {
				builds = append(builds, build)
			}
		}
		if len(builds) > 0 {
			return nil
		}
		return f(s)
	})
	if len(builds) == 0 {
		return err
	}
	for _, build := range builds {
		build()
	}
	return r.hold(f)
}

// step holds the shard still for one part of a long answer.
func (r *read) step(f func(*shard.State) error) error {
	return r.work(func() error { return r.hold(f) })
}

// work does one part of a long answer, when its turn comes.
func (r *read) work(f func() error) error {
	if r.held != nil || r.short { // it has its turn, or needs none
		return f()
	}
	select {
	case r.slots <- struct{}{}:
		defer func() { <-r.slots }()
		return f()
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// event looks a live or lately closed event up in the local catalog. It returns nil if there is none.
func (s *Service) event(id event.ID) (e *event.Event) {
	s.store.Catalog(func(c *catalog.State) { e = c.Events().Get(id) })
	return e
}

// anyEvent is event for one of any age.
func (s *Service) anyEvent(id event.ID) (e *event.Event, err error) {
	s.store.Catalog(func(c *catalog.State) { e, err = c.Event(id) })
	return e, err
}

// resolve is anyEvent, but follows merges to the event that holds the ledger, shown or not.
func (s *Service) resolve(id event.ID) (e *event.Event, err error) {
	s.store.Catalog(func(c *catalog.State) { e, err = c.Resolve(id) })
	return e, err
}

// eventOf returns the event that a change at some time belongs to, or nil if none was shown.
func (s *Service) eventOf(id event.ID, at route.Time) (e *event.Event, err error) {
	earlier := func(own *event.Event) bool { return at < own.Began }
	s.store.Catalog(func(c *catalog.State) { e, err = follow(c, id, earlier) })
	return e, err
}

func (s *Service) origins() (table *asn.Table) {
	s.store.Catalog(func(c *catalog.State) { table = c.Origins() })
	return table
}

func encode(v any) ([]byte, error) {
	if m, ok := v.(proto.Message); ok {
		return proto.Marshal(m)
	}
	return codec.Marshal(v)
}

func decode(data []byte, v any) error {
	if m, ok := v.(proto.Message); ok {
		return proto.Unmarshal(data, m)
	}
	return codec.Unmarshal(data, v)
}

// token writes a page token or cursor.
func token(v any) string { return wire.Token(v) }

// parseToken reverses token. It leaves v alone if the text is empty.
func parseToken(text string, v any) error {
	if text != "" && !wire.ParseToken(text, v) {
		return errToken
	}
	return nil
}

var errToken = invalid("the page token or cursor did not come from this kind of call to this cluster")
