package notify

import (
	"cmp"
	"context"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// findAgainWithin is how long a restored cluster has to alert of a fault anew, before the lost cluster's alert is ended.
const findAgainWithin = 5 * time.Minute

// heir ends what a lost cluster left firing at an Alertmanager, if its backup lacked that.
type heir struct {
	*Dispatcher
	cfg alert.Config
	to  *Receiver
	due route.Time
}

func (h *heir) step(ctx context.Context) error {
	var restored, latest route.Time
	h.Peek(func(c *catalog.State) { restored, latest = c.RestoredBy(), c.Now() })
	if restored == 0 || latest > restored.Add(ValidFor) {
		return nil
	}
	state, now, err := h.ReadAlerts(ctx)
	if err != nil {
		return err
	}
	if h.due = cmp.Or(h.due, now.Add(findAgainWithin)); now < h.due {
		return nil
	}
	h.due = now.Add(RepeatEvery)
	return h.to.ResolveForgotten(ctx, h.cfg, state, restored, now, time.Now())
}
