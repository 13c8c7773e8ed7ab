package alert

import (
	"cmp"
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Degraded is the alert about one degradation of a link.
type Degraded struct {
	Message Stored[*api.Degradation] `cbor:"1,keyasint"`
	// The rest is as in Alert.
	Closed     route.Time         `cbor:"2,keyasint,omitempty"`
	To         []string           `cbor:"3,keyasint,omitempty"`
	Hearing    Hearing            `cbor:"4,keyasint,omitempty"`
	Postings   map[string]Posting `cbor:"5,keyasint,omitempty"`
	Unresolved []string           `cbor:"6,keyasint,omitempty"`
}

// Opened returns when a rule first matched.
func (a *Degraded) Opened() route.Time { return wire.Time(a.Message.Is.GetAlertedAt()) }

// Link returns the address of the link's history on the web page, or "".
func (a *Degraded) Link(cfg Config) string {
	return cfg.Link("quality?of=" + url.QueryEscape(a.Message.Is.GetLatest().GetHop()))
}

// DegradationSight is a degradation with the rules that it matches now, and the ends of its link.
type DegradationSight struct {
	*api.Degradation
	Site Site
}

func (r Rule) onDegradations() bool { return r.MinDelay != 0 || r.MinLoss != 0 }

// Minds reports whether what arises at a link passes the rule's thresholds of delay and loss, and shows at its vantage point.
func (r Rule) Minds(q *api.Quality) bool {
	const here = api.Level_LEVEL_ARISES_HERE
	return (r.MinDelay == 0 || q.GetDelay() == here && q.GetAddedMs() >= float32(r.MinDelay)/float32(time.Millisecond)) &&
		(r.MinLoss == 0 || q.GetLoss() == here && q.GetLossPercent() >= float32(r.MinLoss)) &&
		(r.VantagePoint == "" || r.VantagePoint == cmp.Or(q.GetVantagePoint(), r.VantagePoint))
}

// FollowDegradations takes in all that go on or have lately ended, as of a minute.
func (s *State) FollowDegradations(cfg Config, now, minute route.Time, sights []DegradationSight) {
	if minute < s.DegradedAsOf || len(sights)+len(s.Degraded) == 0 { // another server has seen more, or there is nothing to store
		return
	}
	s.DegradedAsOf = minute
	unseen := map[string]*Degraded{}
	for _, a := range s.Degraded {
		unseen[a.Message.Is.GetId()] = a
	}
	for _, sight := range sights {
		a := unseen[sight.GetId()]
		delete(unseen, sight.GetId())
		// What was measured in a minute that began within a window may be all the work's doing.
		planned := func(w *Window) bool { return w.start() <= now && minute < w.end() && w.explains(sight.Site) }
		// One that waits only to be found calm is no news, as it would be when a window ends.
		if a == nil && len(sight.GetRules()) > 0 && wire.Time(sight.GetLatest().GetMinute()) == minute && !slices.ContainsFunc(s.Windows, planned) {
			a = &Degraded{Message: Stored[*api.Degradation]{&api.Degradation{AlertedAt: wire.Stamp(now)}}}
			s.Degraded = append(s.Degraded, a)
		}
		if a != nil && a.Closed == 0 {
			s.followDegradation(cfg, now, a, sight.Degradation)
		}
	}
	s.Degraded = slices.DeleteFunc(s.Degraded, func(a *Degraded) bool {
		if d := a.Message.Is; a.Closed == 0 && unseen[d.GetId()] != nil { // it ended, and was forgotten, while no server led
			d.EndedAt, d.Summary = wire.Stamp(now), "Ended: "+d.GetSummary()
			s.followDegradation(cfg, now, a, d)
		}
		old := a.Closed != 0 && now.Sub(a.Closed) > keepAlerts && (!a.Hearing.owedToAny() && len(a.Unresolved) == 0 || s.triedEnough(a.Closed))
		if old {
			s.letGo(cfg, now, a.Hearing, &api.Notice{At: wire.Stamp(a.Opened()), Degradation: a.Message.Is})
		}
		return old
	})
}

func (s *State) followDegradation(cfg Config, now route.Time, a *Degraded, seen *api.Degradation) {
	d, was := proto.CloneOf(seen), a.Message.Is
	d.Rules, d.AlertedAt, d.Paths, a.Message.Is = was.GetRules(), was.GetAlertedAt(), cmp.Or(d.GetPaths(), was.GetPaths()), d
	var news []string
	// A rule that has taken the place of one that is gone may be that one renamed.
	renamed := slices.ContainsFunc(d.GetRules(), func(name string) bool {
		return !slices.ContainsFunc(cfg.DegradationRules(), func(r Rule) bool { return r.Name == name })
	})
	for _, rule := range cfg.DegradationRules() {
		if !slices.Contains(seen.GetRules(), rule.Name) {
			continue
		}
		fresh := !slices.Contains(d.Rules, rule.Name)
		if fresh {
			d.Rules = append(d.Rules, rule.Name)
		}
		for _, r := range cfg.Receivers {
			switch {
			case !rule.Tells(r.Name), !fresh && (slices.Contains(a.To, r.Name) || slices.Contains(a.Postings[rule.Name].To, r.Name) || d.GetEndedAt() != nil):
			case renamed && slices.Contains(a.To, r.Name):
			case r.Webhook != "":
				a.To, news = including(a.To, r.Name), including(news, r.Name)
			default:
				a.Hearing.owe(r.Name)
			}
		}
	}
	a.Postings = cfg.postings(a.Postings, cfg.DegradationRules(), d.Rules, map[string]string{"alertname": "LinkDegraded", "hop": d.GetLatest().GetHop(), "degradation": d.GetId()})
	kind := api.NoticeKind_NOTICE_KIND_DEGRADED
	if d.GetEndedAt() != nil {
		a.Closed, kind, news = now, api.NoticeKind_NOTICE_KIND_DEGRADATION_ENDED, a.To
		a.Unresolved = postedTo(a.Postings)
	}
	s.post(&api.Notice{
		Kind: kind, At: wire.Stamp(now), Summary: d.GetSummary(), Url: a.Link(cfg), Degradation: proto.CloneOf(d), Severity: cfg.severity(d.GetRules()),
	}, "link-"+d.GetId(), news)
}
