package server

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
)

// fresh waits until the machine has all that was committed before the call, and returns the time of the call.
func (m *member) fresh(ctx context.Context) (route.Time, error) {
	asked := m.all.mono()
	return m.await(ctx, m.group.Join(), asked, func() {})
}

// await ends a read that began after asked. If all is well, it calls note with the machine held still.
func (m *member) await(ctx context.Context, reading replica.Reading, asked lease.Mono, note func()) (asOf route.Time, err error) {
	switch err = reading.Wait(ctx, max(asked+quorumWait-m.all.mono(), 1)); {
	case err == nil:
		m.read(func() {
			if m.witness(); m.all.clock.Doubted() {
				err = errTimeInDoubt
				return
			}
			asOf = m.all.clock.Now(asked)
			note()
		})
		return asOf, err
	case errors.Is(err, replica.ErrNotHosted):
		return 0, query.ErrElsewhere
	case errors.Is(err, context.DeadlineExceeded):
		return 0, m.lostOr(unavailable("no current answer: "+noQuorum+", or is still catching up here", m.group.ID()))
	default:
		return 0, unavailable("%w", err)
	}
}

func (r *replicas) ConfirmCatalog(ctx context.Context) query.Wait {
	c, asked := r.catalog, r.mono()
	reading := c.group.Join()
	return func() (route.Time, error) {
		return c.await(ctx, reading, asked, func() { c.horizon.Note(asked) })
	}
}

func (r *replicas) ConfirmShard(ctx context.Context, index int) query.Wait {
	if r.Remote(index) != "" {
		return query.Settled(0, query.ErrElsewhere)
	}
	s, asked := r.shards.At(index), r.mono()
	reading := s.group.Join()
	return func() (route.Time, error) {
		asOf, err := s.await(ctx, reading, asked, func() { s.horizon.Note(asked, s.state.Now()) })
		if err == nil {
			s.freshAt.Store(int64(asOf))
		}
		return asOf, err
	}
}

func (r *replicas) FreshCatalog(ctx context.Context) (route.Time, error) {
	return r.ConfirmCatalog(ctx)()
}

func (r *replicas) FreshShard(ctx context.Context, index int) (route.Time, error) {
	return r.ConfirmShard(ctx, index)()
}
