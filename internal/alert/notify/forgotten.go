package notify

import (
	"context"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
)

// ResolveForgotten ends the alerts that a lost cluster opened after its backup, of which only an Alertmanager knows.
// They are those of our rules that the state lacks, and that nobody has posted since the restore, nor lately:
// the cluster that a backup was made of may be running still.
func (r *Receiver) ResolveForgotten(ctx context.Context, cfg alert.Config, s *alert.State, restored, now route.Time, wall time.Time) error {
	held, err := r.held(ctx)
	if err != nil {
		return err
	}
	known := r.Alerts(cfg, s, now)
	held = slices.DeleteFunc(held, func(h Posted) bool {
		return wall.Sub(h.UpdatedAt) < max(neglected, now.Sub(restored)-time.Minute) || !cfg.Gives(h.Labels) ||
			slices.ContainsFunc(known, func(own Posted) bool { return maps.Equal(own.Labels, h.Labels) })
	})
	if len(held) == 0 {
		return nil
	}
	for i, h := range held {
		// An end that is still ahead by Alertmanager's clock would not replace a later one.
		held[i].EndsAt = wall.Add(-time.Minute)
		held[i].Annotations = map[string]string{
			"summary":     "Forgotten in a restore: " + h.Annotations["summary"],
			"description": "Changewatch was restored from a backup that is older than this alert, and does not know that the fault is over. If it finds the fault again, that has an alert of its own.",
		}
	}
	return r.Post(ctx, route.TimeOf(wall), wall, held)
}
