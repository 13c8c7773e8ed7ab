package notify

import (
	"context"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// standIn keeps an Alertmanager from resolving alerts while the cluster has no quorum, and so no leader to post them.
func (d *Dispatcher) standIn(ctx context.Context, cfg alert.Config, to *Receiver) {
	var complained time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(RepeatEvery):
		}
		if err := d.prolong(ctx, cfg, to); err != nil && ctx.Err() == nil {
			d.Complain(&complained, tellingOf(to), err)
		}
	}
}

func (d *Dispatcher) prolong(ctx context.Context, cfg alert.Config, to *Receiver) error {
	if _, err := d.Host.ReadCatalog(ctx, func(*catalog.State) {}); err == nil {
		return nil
	}
	state := d.PeekAlerts()
	if state == nil || len(state.Alerts)+len(state.Degraded) == 0 {
		return nil
	}
	return to.Prolong(ctx, time.Now(), to.Alerts(cfg, state, state.Through))
}
