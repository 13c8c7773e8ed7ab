package alert

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// A backup says that webhooks have heard of its alerts. The lost cluster may since have given them the all-clear.
// So those that go on firing after a restore are announced again, once they have had the time to end.

const (
	// retracedWithin is how long it takes to find that an outage's paths are back, and calmWithin that a link is.
	retracedWithin, calmWithin = 45 * time.Second, 5 * time.Minute
	// restoreNoticedWithin keeps an upgrade from taking a restore of long ago for news.
	restoreNoticedWithin = 10 * time.Minute
)

// Restore is the cluster's latest, with the alerts and degradations that fired in its backup and have yet to be announced again.
type Restore struct {
	// By is the catalog's name for it, and Noticed when this state learnt of it.
	By       route.Time `cbor:"1,keyasint"`
	Noticed  route.Time `cbor:"2,keyasint"`
	Alerts   []uint64   `cbor:"3,keyasint,omitempty"`
	Degraded []string   `cbor:"4,keyasint,omitempty"`
}

// OwesRetelling reports whether Retell has anything to do.
func (s *State) OwesRetelling(restoredBy route.Time) bool {
	if s.Restore.By == restoredBy {
		return len(s.Restore.Alerts)+len(s.Restore.Degraded) > 0
	}
	return s.Through.Sub(restoredBy) < restoreNoticedWithin
}

// Retell announces the alerts that have outlived a restore.
func (s *State) Retell(cfg Config, restoredBy, now route.Time) {
	if !s.OwesRetelling(restoredBy) {
		return
	}
	r := &s.Restore
	if r.By != restoredBy {
		*r = Restore{By: restoredBy, Noticed: now}
		for _, a := range s.Alerts {
			r.Alerts = append(r.Alerts, a.ID)
		}
		for _, a := range s.Degraded {
			r.Degraded = append(r.Degraded, a.Message.Is.GetId())
		}
	}
	waited := now.Sub(r.Noticed)
	r.Alerts = slices.DeleteFunc(r.Alerts, func(id uint64) bool {
		a := s.firing(id)
		due := a != nil && (waited >= retracedWithin && a.holdsOutage() || waited >= 2*retracedWithin+a.hold(cfg))
		if due && a.Opened <= r.Noticed {
			s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_OPENED, a.To)
		}
		return a == nil || due
	})
	r.Degraded = slices.DeleteFunc(r.Degraded, func(id string) bool {
		i := slices.IndexFunc(s.Degraded, func(a *Degraded) bool { return a.Message.Is.GetId() == id && a.Closed == 0 })
		if i >= 0 && waited >= calmWithin {
			a, d := s.Degraded[i], s.Degraded[i].Message.Is
			s.post(&api.Notice{
				Kind: api.NoticeKind_NOTICE_KIND_DEGRADED, At: wire.Stamp(now), Summary: d.GetSummary(), Url: a.Link(cfg), Degradation: proto.CloneOf(d), Severity: cfg.severity(d.GetRules()),
			}, "link-"+id, a.To)
		}
		return i < 0 || waited >= calmWithin
	})
}
