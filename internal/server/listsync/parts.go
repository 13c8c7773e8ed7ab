package listsync

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// ErrSaved is what a Host wraps when a change is in the catalog, but some shard has yet to take it up.
var ErrSaved = errors.New("the change is saved")

// progress is how many parts of a load the catalog has. Each part's own entry moves it on, so none is sent twice:
// that would undo what was done by hand in between.
type progress struct {
	Load uint64 `cbor:"1,keyasint"`
	// Fields 2 and 3 counted the parts of earlier releases, which had other rows. A load that those left unfinished starts again.
	Parts int `cbor:"4,keyasint"`
}

// terms are those on which a part is sent.
type terms struct {
	guard   *catalog.Guard
	hurried bool
}

type termsKey struct{}

// Guard returns the condition, if any, of the writes made under ctx. It keeps a late part of a list from landing after a newer list.
func Guard(ctx context.Context) *catalog.Guard {
	t, _ := ctx.Value(termsKey{}).(terms)
	return t.guard
}

// Guarded returns a context whose writes have that condition.
func Guarded(ctx context.Context, guard *catalog.Guard) context.Context {
	return context.WithValue(ctx, termsKey{}, terms{guard: guard})
}

// Hurried reports whether a change made under ctx need not wait for the shards, since one is known to be down.
func Hurried(ctx context.Context) bool {
	t, _ := ctx.Value(termsKey{}).(terms)
	return t.hurried
}

// sendRest sends the parts that the catalog lacks.
func (l *List) sendRest(ctx context.Context, r *record) error {
	var done progress
	if codec.Unmarshal(r.progress, &done) != nil || done.Load != r.Load {
		done = progress{Load: r.Load}
	}
	parts, guard, hurried := l.parts(r.host, without(r.Members, l.members)), *catalog.GuardOf(r.key, r.stored), false
	for _, send := range parts[min(done.Parts, len(parts)):] {
		done.Parts++
		data, _ := codec.Marshal(done) // plain data always encodes
		guard := guard
		guard.Step = &catalog.Swap{Key: r.progressKey(), Old: r.progress, New: data}
		if _, err := send(context.WithValue(ctx, termsKey{}, terms{&guard, hurried})); errors.Is(err, ErrSaved) {
			hurried = true
		} else if err != nil {
			return err
		}
		r.progress = data
	}
	return nil
}

// A part is a call that makes one entry in the catalog.
type part func(context.Context) (*api.Ack, error)

func partOf[Req any](call func(context.Context, Req) (*api.Ack, error), req Req) part {
	return func(ctx context.Context) (*api.Ack, error) { return call(ctx, req) }
}

// parts are the same at every server that has this version of the list.
func (l *List) parts(to Cluster, gone []string) (all []part) {
	switch req := l.request.(type) {
	case *api.UpdateDestinationsRequest:
		for _, some := range l.replacing(gone) {
			all = append(all, partOf(to.UpdateDestinations, some))
		}
	case *api.SetOriginsRequest:
		return []part{partOf(to.SetOrigins, req)}
	case *api.SetInventoryRequest:
		return []part{partOf(to.SetInventory, req)}
	case *api.SetNetworksRequest:
		return []part{partOf(to.SetNetworks, req)}
	case *api.SetWatchlistRequest:
		return []part{partOf(to.SetWatchlist, req)}
	}
	return all
}
