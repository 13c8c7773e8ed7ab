// Package query answers the public API's reads from the catalog and the shards.
//
// It has no socket and no clock: a Store brings replicas up to date and holds them still. So the lab reads its
// answers through the very code that serves clients. A long answer is put together from many short holds,
// since a shard cannot save results while it is held.
package query

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

// ErrElsewhere says that a store holds no replica of a shard.
var ErrElsewhere = connect.NewError(connect.CodeUnavailable, errors.New("this server does not hold that shard"))

// Store is where the state is. A shard may be held while the catalog is taken, but not the other way round.
type Store interface {
	// Shards covers all that the catalog has placed a vantage point in. FirstShards is how many there were before the cluster grew.
	Shards() int
	FirstShards() int
	// Now reads the cluster clock.
	Now() route.Time
	// Judged is the time against which to judge how lately a shard that is being held has heard of something.
	// It is later than Now where the clock may have missed some time.
	Judged(index int) route.Time
	// Mixed reports whether some server may be of release 0.5.0.
	Mixed() bool
	// ConfirmCatalog and ConfirmShard start bringing a replica up to date, and return at once.
	ConfirmCatalog(ctx context.Context) Wait
	ConfirmShard(ctx context.Context, index int) Wait
	// CatalogAge is how long ago the replica of the catalog was last known to be up to date.
	CatalogAge() time.Duration
	// LostAt returns when a shard last went on from an old copy or none, or zero. The shard need not be held here.
	LostAt(index int) route.Time
	// Catalog and Shard call read with the replica held still.
	Catalog(read func(*catalog.State))
	Shard(index int, read func(*shard.State) error) error
	// Remote names a server to ask about a shard that this one lacks, or is still catching up in. It returns "" if there is none.
	Remote(index int) string
	// HeldBy reports whether another server holds a shard that this one does not.
	HeldBy(server string, index int) bool
	// Helpers names the other servers whose copies of a shard are up to date.
	Helpers(index int) []string
	// Forward has a call answered by the Service of a store that holds its first shard.
	Forward(ctx context.Context, call *Call) (*Reply, error)
}

// Wait returns once a replica has all that was committed before its confirmation began, with a time at which that was so.
// Any goroutine may call it, any number of times.
type Wait func() (route.Time, error)

// Settled is a Wait that is over.
func Settled(asOf route.Time, err error) Wait {
	return func() (route.Time, error) { return asOf, err }
}

// Service has the reading methods of the public API. It is safe for concurrent use.
type Service struct {
	// Places must be set before events are listed by their place.
	Places Places
	store  Store
	// slots bounds the cores that long answers take, which leaves the rest to probers and short answers.
	slots chan struct{}
	// updateBytes is smaller in tests.
	updateBytes int
	matches     *matchCache
	listed      *listIndexes
	counts      *sharedCounts
	extents     *extents
	// omitted are the shards that answers do without.
	omitted []int
	// Sieve, if set, may return a test of which of a round's paths are unreachable. Otherwise their new routes decide.
	Sieve func(context.Context, *api.GetEventRequest) (func([]*api.Path) ([]bool, error), error)
	// cutShort is set for ListCutShort.
	cutShort bool
	// own and region are set by Narrowed.
	own    *watched.Own
	region *border.Region
}

// New returns a Service that reads from store.
func New(store Store) *Service {
	return &Service{
		store: store, matches: newMatchCache(), listed: &listIndexes{}, counts: newSharedCounts(), extents: newExtents(),
		updateBytes: updateBytes, slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
	}
}

// Still is a Store for state that does not change during a call.
type Still struct {
	Cat    *catalog.State
	States []*shard.State
	Clock  func() route.Time
}

// Shards implements Store.
func (s Still) Shards() int { return len(s.States) }

// FirstShards implements Store.
func (s Still) FirstShards() int { return len(s.States) }

// Now implements Store.
func (s Still) Now() route.Time { return s.Clock() }

// Judged implements Store.
func (s Still) Judged(int) route.Time { return s.Clock() }

// LostAt implements Store.
func (Still) LostAt(int) route.Time { return 0 }

// Mixed implements Store.
func (Still) Mixed() bool { return false }

// ConfirmCatalog implements Store.
func (s Still) ConfirmCatalog(context.Context) Wait { return Settled(s.Clock(), nil) }

// ConfirmShard implements Store.
func (s Still) ConfirmShard(context.Context, int) Wait { return Settled(s.Clock(), nil) }

// CatalogAge implements Store.
func (s Still) CatalogAge() time.Duration { return 0 }

// Catalog implements Store.
func (s Still) Catalog(read func(*catalog.State)) { read(s.Cat) }

// Shard implements Store.
func (s Still) Shard(index int, read func(*shard.State) error) error { return read(s.States[index]) }

// Remote implements Store.
func (s Still) Remote(int) string { return "" }

// HeldBy implements Store.
func (s Still) HeldBy(string, int) bool { return false }

// Helpers implements Store.
func (s Still) Helpers(int) []string { return nil }

// Forward implements Store. It is never called, since every shard is here.
func (s Still) Forward(context.Context, *Call) (*Reply, error) { return nil, ErrElsewhere }

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

func notFound(format string, args ...any) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf(format, args...))
}

// pageSize applies a default and a limit to the size that a request asks for.
func pageSize(asked uint32, usual, most int) (int, error) {
	if asked == 0 {
		return usual, nil
	}
	if int(asked) > most {
		return 0, invalid("at most %d can be listed at once, not %d", most, asked)
	}
	return int(asked), nil
}
