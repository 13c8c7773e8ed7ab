package notify

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// neglected is how long an alert has gone unposted when another server steps in.
	neglected = 5 * RepeatEvery
	// longestList bounds what is read of an Alertmanager's alerts.
	longestList = 32 << 20
)

// Prolong keeps those of some alerts firing that an Alertmanager still holds, and that nobody has posted lately.
// It is for a server whose state may be old, so it starts no alert and revives none that the others have resolved.
func (r *Receiver) Prolong(ctx context.Context, wall time.Time, alerts []Posted) error {
	held, err := r.held(ctx)
	if err != nil {
		return err
	}
	held = slices.DeleteFunc(held, func(h Posted) bool {
		firing := slices.ContainsFunc(alerts, func(own Posted) bool { return own.EndsAt.IsZero() && maps.Equal(own.Labels, h.Labels) })
		// An alert that has closed is given an end that is nearer than any of these.
		left := h.EndsAt.Sub(wall)
		return !firing || left > ValidFor-neglected || left < neglected
	})
	if len(held) == 0 {
		return nil
	}
	for i := range held {
		held[i].EndsAt = time.Time{}
	}
	return r.Post(ctx, route.TimeOf(wall), wall, held)
}

// held returns the alerts that fire at an Alertmanager, of the kinds that are posted with no end of their own.
func (r *Receiver) held(ctx context.Context) ([]Posted, error) {
	var held []Posted
	err := r.call(ctx, http.MethodGet, r.alertsAddress()+"?filter="+url.QueryEscape(`alertname=~"RoutingEvent|LinkDegraded|ForeignRoute"`), http.Header{}, nil, func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, longestList)).Decode(&held)
	})
	return held, err
}
