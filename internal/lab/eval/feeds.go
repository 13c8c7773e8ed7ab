package eval

import (
	"net/netip"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// feeds are the routers' tables at one server. They get the updates that its BMP listener would have read.
type feeds struct {
	*bestpath.Feeds
	bySpeaker []*bestpath.Table
	due       []network.Update
}

// connectRouters has them send their tables, and labels each vantage point with its first router as an operator would.
func (r *Run) connectRouters() {
	all := r.net.Feeds()
	if all == nil {
		return
	}
	if r.cfg.tamper != nil {
		r.cfg.tamper(all)
	}
	r.feeds = &feeds{Feeds: bestpath.New(0), bySpeaker: make([]*bestpath.Table, len(all.Speakers)), due: all.Updates}
	for i, s := range all.Speakers {
		for _, vp := range s.VPs {
			label := &catalog.RuleChange{VPs: []route.VP{r.net.VPs[vp].Name}, Labels: map[string]string{bestpath.Label: s.ID.String()}}
			r.cluster.catalog.Do(&catalog.Entry{Now: r.clusterTime(), Rules: label})
		}
		if !s.Down {
			t := r.feeds.Connect().Open()
			t.Describe(s.Router())
			all.Table(i, r.now, false, func(prefixes []netip.Prefix, w bestpath.Way) { t.Update(r.clusterTime().Std(), prefixes, w) })
			r.feeds.bySpeaker[i] = t
		}
	}
}

// deliver takes in the updates that have arrived.
func (f *feeds) deliver(now time.Duration) {
	for ; f != nil && len(f.due) > 0 && f.due[0].At <= now; f.due = f.due[1:] {
		u := &f.due[0]
		f.bySpeaker[u.Speaker].Update(zero.Add(u.At).Std(), u.Prefixes, u.Way)
	}
}

// fetch gives a shard's planner what it asks for.
func (f *feeds) fetch(l *lead.Leader, now lead.Now) {
	if f == nil || now.Mono%lead.RoutersEvery != 0 {
		return
	}
	if q := l.AskRouters(now, ""); q != nil {
		l.HearRouters(now, "", f.Answer(now.Time.Std(), q))
	}
}
