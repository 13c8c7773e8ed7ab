package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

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
	warming map[int]Wait
	// confirming waits for the catalog. It is nil until that has begun for this answer, and confirmed is set once it has ended well.
	confirming Wait
	confirmed  bool
	// once says that this confirmation will do for the whole answer, which looks up nothing that a shard has named.
	once bool
	// hasty lets findEvent guess, and guess is what it did.
	hasty bool
	guess *guess
}

func (s *Service) begin(ctx context.Context) *answer { return &answer{Service: s, ctx: ctx} }

// warm starts bringing shards up to date, so that asking them in turn does not wait for a quorum each time.
func (a *answer) warm(shards []int) {
	if a.warming == nil {
		a.warming = map[int]Wait{}
	}
	for _, index := range shards {
		if a.warming[index] == nil && a.store.Remote(index) == "" {
			a.warming[index] = a.store.ConfirmShard(a.ctx, index)
		}
	}
}

// confirm brings some shards up to date, all at once, and the catalog, in which any op may look things up.
// It returns those that are not held here.
func (a *answer) confirm(shards []int) (absent []int, err error) {
	if a.unlocated != nil {
		return nil, a.unlocated
	}
	a.beginCatalog()
	waits := make([]Wait, len(shards))
	for i, index := range shards {
		if waits[i] = a.warming[index]; waits[i] == nil {
			waits[i] = a.store.ConfirmShard(a.ctx, index)
		}
	}
	held := func(index int) bool { return a.store.Remote(index) == "" }
	err = admit.Aside(a.ctx, func() error {
		if slices.ContainsFunc(shards, held) { // the catalog takes longest, so that the shards then need no waking
			if err := a.confirmCatalog(); err != nil {
				return err
			}
		}
		for i, wait := range waits {
			switch asOf, err := wait(); {
			case errors.Is(err, ErrElsewhere):
				absent = append(absent, shards[i])
			case err != nil:
				return err
			default:
				a.drawsOn(asOf)
			}
		}
		if len(absent) == len(shards) {
			return nil
		}
		return a.confirmCatalog()
	})
	return absent, err
}

// read gives access to a shard that has been confirmed.
func (a *answer) read(index int) *read { return &read{Service: a.Service, ctx: a.ctx, index: index} }

// beginCatalog starts bringing the catalog up to date, unless that has been done. It returns nil if that is over.
func (a *answer) beginCatalog() Wait {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.confirmed {
		return nil
	} else if a.confirming == nil {
		a.confirming = a.store.ConfirmCatalog(a.ctx)
	}
	return a.confirming
}

// confirmCatalog waits until the catalog has been brought up to date once for this answer.
func (a *answer) confirmCatalog() error {
	if wait := a.beginCatalog(); wait != nil {
		return a.awaitFresh(wait)
	}
	return nil
}

// confirmAside is confirmCatalog for a read that has its turn.
func (a *answer) confirmAside() error { return admit.Aside(a.ctx, a.confirmCatalog) }

// awaitCatalog brings the catalog up to date.
func (a *answer) awaitCatalog() error {
	return admit.Aside(a.ctx, func() error {
		if a.once {
			return a.confirmCatalog()
		}
		return a.awaitFresh(a.store.ConfirmCatalog(a.ctx))
	})
}

func (a *answer) awaitFresh(catalog Wait) error {
	asOf, err := catalog()
	if errors.Is(err, ErrElsewhere) { // which would have the question passed on
		return errNoCatalog
	} else if err != nil {
		return err
	}
	a.drawsOn(asOf)
	err = a.checkCount()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.confirmed = a.confirmed || err == nil
	return err
}

var errNoCatalog = connect.NewError(connect.CodeUnavailable, errors.New("this server does not hold the catalog: it has yet to join the cluster, or has left it"))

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
		a.store.Catalog(func(c *catalog.State) {
			a.countedAt = cmp.Or(a.countedAt, c.CountedAt())
			read(c)
		})
	}
	return err
}
