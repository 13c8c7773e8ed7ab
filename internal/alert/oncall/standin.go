package oncall

import (
	"context"
	"time"

	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// standIn keeps an Alertmanager from resolving alerts while the cluster has no quorum, and so no leader to post them.
func (d *Desk) standIn(ctx context.Context, cfg *setup, to *notify.Receiver) {
	var complained time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(notify.RepeatEvery):
		}
		if err := d.prolong(ctx, cfg, to); err != nil && ctx.Err() == nil {
			d.complain(&complained, tellingOf(to), err)
		}
	}
}

func (d *Desk) prolong(ctx context.Context, cfg *setup, to *notify.Receiver) error {
	if _, err := d.host.ReadCatalog(ctx, func(*catalog.State) {}); err == nil {
		return nil
	}
	state := d.annotator().alerts
	if state == nil || len(state.Alerts)+len(state.Degraded) == 0 {
		return nil
	}
	return to.Prolong(ctx, time.Now(), to.Alerts(cfg.Config, state, state.Through))
}
