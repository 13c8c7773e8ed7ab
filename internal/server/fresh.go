package server

import (
	"context"
	"errors"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
)

// fresh waits until the machine has all that was committed before the call, and returns the time of the call.
func (m *member) fresh(ctx context.Context) (route.Time, error) {
	return m.confirm(ctx, func(lease.Mono, route.Time) {})()
}

// confirm begins that. If it ends well, note is told when it began, with the machine held still.
func (m *member) confirm(ctx context.Context, note func(asked lease.Mono, asOf route.Time)) query.Wait {
	asked, deadline := m.all.mono(), time.Now().Add(quorumWait)
	reading := m.group.Join()
	return func() (asOf route.Time, err error) {
		switch err = reading.Wait(ctx, deadline); {
		case errors.Is(err, replica.ErrNotHosted):
			return 0, query.ErrElsewhere
		case errors.Is(err, context.DeadlineExceeded):
			return 0, m.lostOr(unavailable("no current answer: "+noQuorum+", or is still catching up here", m.group.ID()))
		case err != nil:
			return 0, unavailable("%w", err)
		}
		m.read(func() {
			if m.witness(); m.all.clock.Doubted() {
				err = errTimeInDoubt
				return
			}
			asOf = m.all.clock.Now(asked)
			note(asked, asOf)
		})
		return asOf, err
	}
}

func (r *replicas) ConfirmCatalog(ctx context.Context) query.Wait {
	return r.catalog.confirm(ctx, func(asked lease.Mono, _ route.Time) { r.catalog.horizon.Note(asked) })
}

func (r *replicas) ConfirmShard(ctx context.Context, index int) query.Wait {
	if r.Remote(index) != "" {
		return query.Settled(0, query.ErrElsewhere)
	}
	s := r.shards.At(index)
	return s.confirm(ctx, func(asked lease.Mono, asOf route.Time) {
		s.horizon.Note(asked, s.state.Now())
		s.freshAt.Store(int64(asOf))
	})
}

func (r *replicas) FreshCatalog(ctx context.Context) (route.Time, error) {
	return r.ConfirmCatalog(ctx)()
}

func (r *replicas) FreshShard(ctx context.Context, index int) (route.Time, error) {
	return r.ConfirmShard(ctx, index)()
}
