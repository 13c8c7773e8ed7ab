package query

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/admit"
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

func newOp[Req, Res any](name string, run func(*read, *Req) (*Res, error)) op[Req, Res] {
	forwarded[name] = func(r *read, body []byte) ([]byte, error) {
		req := new(Req)
		if err := decode(body, req); err != nil {
			return nil, err
		}
		res, err := run(r, req)
		if err != nil {
			return nil, err
		}
		return encode(res)
	}
	return op[Req, Res]{name, run}
}

// ask puts the question to one shard, wherever it is.
func (o op[Req, Res]) ask(a *answer, index int, req *Req) (*Res, error) {
	r, err := a.read(index)
	if err == nil {
		return o.run(r, req)
	}
	if !errors.Is(err, ErrElsewhere) {
		return nil, err
	}
	parts, err := o.forward(a, "", []int{index}, func(int) *Req { return req })
	if err != nil {
		return nil, err
	}
	return parts[0], nil
}

// askEach puts a question to several shards at once, and returns their answers in the same order.
// The shards that one other server holds share one call.
func (o op[Req, Res]) askEach(a *answer, shards []int, req func(index int) *Req) ([]*Res, error) {
	parts := make([]*Res, len(shards))
	here, elsewhere := a.byServer(shards)
	var group errgroup.Group
	for _, index := range here {
		group.Go(func() (err error) {
			parts[slices.Index(shards, index)], err = o.ask(a, index, req(index))
			return err
		})
	}
	for _, theirs := range elsewhere {
		group.Go(func() error {
			answers, err := o.forward(a, "", theirs, req)
			for i, res := range answers {
				parts[slices.Index(shards, theirs[i])] = res
			}
			return err
		})
	}
	return parts, group.Wait()
}

// byServer divides shards among few servers, each of which leads the first of its own. It takes them in any order, which spreads the work.
func (a *answer) byServer(shards []int) (here []int, elsewhere [][]int) {
	var servers []string
	for _, place := range rand.New(rand.NewPCG(uint64(a.store.Now()), 1)).Perm(len(shards)) {
		index := shards[place]
		leader := a.store.Remote(index)
		if leader == "" {
			here = append(here, index)
		} else if i := slices.IndexFunc(servers, func(s string) bool { return s == leader || a.store.HeldBy(s, index) }); i >= 0 {
			elsewhere[i] = append(elsewhere[i], index)
		} else {
			servers, elsewhere = append(servers, leader), append(elsewhere, []int{index})
		}
	}
	return here, elsewhere
}

func (o op[Req, Res]) askAll(a *answer, shards []int, req *Req) ([]*Res, error) {
	return o.askEach(a, shards, func(int) *Req { return req })
}

// answer is one reply in the making. It is as old as the oldest state that it draws on.
type answer struct {
	*Service
	ctx    context.Context
	mu     sync.Mutex
	oldest route.Time
	// countedAt is a time at which the totals of the events that it has read were up to date.
	countedAt route.Time
	// counted is how many shards it takes the cluster to have, once it has needed them all.
	counted int
	// unlocated is why the shard of its vantage point is only a guess. No shard is then asked, since it might deny what another has.
	unlocated error
	// warming waits for the shards that warm has started to bring up to date.
	warming map[int]func() (route.Time, error)
	// confirming waits until the catalog has been brought up to date for this answer. It is nil until that has begun.
	confirming func() error
	// once says that this confirmation will do for the whole answer, which looks up nothing that a shard has named.
	once bool
}

func (s *Service) begin(ctx context.Context) *answer { return &answer{Service: s, ctx: ctx} }

// warm starts bringing shards up to date, so that asking them in turn does not wait for a quorum each time.
func (a *answer) warm(shards []int) {
	if a.warming == nil {
		a.warming = map[int]func() (route.Time, error){}
	}
	for _, index := range shards {
		if a.warming[index] != nil || a.store.Remote(index) != "" {
			continue
		}
		var asOf route.Time
		var err error
		done := make(chan struct{})
		go func() {
			asOf, err = a.store.FreshShard(a.ctx, index)
			close(done)
		}()
		a.warming[index] = func() (route.Time, error) {
			<-done
			return asOf, err
		}
	}
}

// read gives access to a shard once it and the catalog are up to date. Any op may look things up in the catalog.
func (a *answer) read(index int) (*read, error) {
	if a.unlocated != nil {
		return nil, a.unlocated
	}
	confirmed := a.confirmCatalog()
	if err := admit.Aside(a.ctx, func() error {
		asOf, err := a.freshShard(index)
		if err != nil {
			return err
		}
		a.drawsOn(asOf)
		return confirmed()
	}); err != nil {
		return nil, err
	}
	return &read{a.Service, a.ctx, index, nil}, nil
}

// confirmCatalog starts bringing the catalog up to date, unless that has been done, and returns what waits for it.
func (a *answer) confirmCatalog() (wait func() error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.confirming == nil {
		// Waiting at a lock, as in sync.Once, would stop the lab's virtual time.
		var err error
		done := make(chan struct{})
		go func() {
			defer close(done)
			err = a.freshCatalog()
		}()
		a.confirming = func() error {
			<-done
			return err
		}
	}
	return a.confirming
}

// awaitCatalog brings the catalog up to date.
func (a *answer) awaitCatalog() error {
	if a.once {
		return admit.Aside(a.ctx, a.confirmCatalog())
	}
	return admit.Aside(a.ctx, a.freshCatalog)
}

func (a *answer) freshCatalog() error {
	asOf, err := a.store.FreshCatalog(a.ctx)
	if errors.Is(err, ErrElsewhere) { // which would have the question passed on
		return errNoCatalog
	} else if err == nil {
		a.drawsOn(asOf)
		return a.checkCount()
	}
	return err
}

var errNoCatalog = connect.NewError(connect.CodeUnavailable, errors.New("this server does not hold the catalog: it has yet to join the cluster, or has left it"))

func (a *answer) freshShard(index int) (route.Time, error) {
	if wait := a.warming[index]; wait != nil {
		return wait()
	}
	return a.store.FreshShard(a.ctx, index)
}

func (a *answer) drawsOn(asOf route.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.oldest == 0 || asOf < a.oldest {
		a.oldest = asOf
	}
}

func (a *answer) age() route.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.oldest
}

func (a *answer) asOf() *timestamppb.Timestamp { return wire.Stamp(a.age()) }

// catalog calls read with the catalog up to date and held still.
func (a *answer) catalog(read func(*catalog.State)) error {
	err := a.awaitCatalog()
	if err == nil {
		a.mu.Lock()
		if a.confirming == nil {
			a.confirming = func() error { return nil }
		}
		a.mu.Unlock()
		a.store.Catalog(func(c *catalog.State) {
			a.countedAt = cmp.Or(a.countedAt, c.CountedAt())
			read(c)
		})
	}
	return err
}

// read is an op's access to a shard and the catalog, which have been brought up to date.
type read struct {
	*Service
	ctx   context.Context
	index int
	// held is set if the shard is held for the whole op.
	held *shard.State
}

// hold holds the shard still for a short answer.
func (r *read) hold(f func(*shard.State) error) error {
	if r.held != nil {
		return f(r.held)
	}
	return r.store.Shard(r.index, f)
}

// step holds the shard still for one part of a long answer.
func (r *read) step(f func(*shard.State) error) error {
	return r.work(func() error { return r.hold(f) })
}

// work does one part of a long answer, when its turn comes.
func (r *read) work(f func() error) error {
	if r.held != nil { // it has its turn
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
