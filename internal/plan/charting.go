package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/chart"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// charting keeps a chart for as long as some vantage point is sketching. It learns from the stored routes, and from the other shards.
type charting struct {
	chart *chart.Chart
	// studied holds the destinations whose stored routes it has been shown.
	studied roaring.Bitmap
	news    chart.Pack
}

const (
	// mostStudied stored routes to one destination, or from one vantage point to an origin, say about all that more would.
	mostStudied = 24
	// mostNews is in bytes. More pile up only while the pool is out of reach, and the other shards can do without.
	mostNews = 1 << 18
)

func (p *Planner) chart() *chart.Chart {
	if p.charting.chart == nil {
		p.charting.chart = chart.New(func(a route.Addr) route.ASN { return p.atlas.AS(a) })
	}
	return p.charting.chart
}

// isCharting reports whether the shard has a use for other shards' sketches.
func (p *Planner) isCharting() bool { return p.charting.chart != nil }

// charted returns the sketches that the other shards have yet to learn.
func (p *Planner) charted() (news chart.Pack) {
	news, p.charting.news = p.charting.news, nil
	return news
}

// takeSketches takes in another shard's.
func (p *Planner) takeSketches(news chart.Pack) {
	if !p.isCharting() || len(news) == 0 {
		return
	}
	for s := range news.All() {
		p.chart().Learn(s, false)
	}
	p.pause()
}

// sketch has the route of a walk stored, and reports whether it has one.
func (p *Planner) sketch(v *vantage, w *walk) bool {
	s, news, ok := p.chart().Finish(w.Walk)
	if !ok {
		return false
	}
	if news && len(p.charting.news) < mostNews {
		p.charting.news.Add(s)
	}
	v.latest = s.Route
	p.decisions.Sketches = append(p.decisions.Sketches, shard.Sketch{VP: v.Name, Dest: w.dest, Route: s.Route, Began: w.first, At: w.probed, Probed: s.Probed})
	return true
}

// studyDest shows the chart how the other vantage points reach a destination.
func (p *Planner) studyDest(d routeset.Dest) {
	if !p.charting.studied.CheckedAdd(uint32(d)) {
		return
	}
	for i, left := 0, mostStudied; i < len(p.vantages) && left > 0; i++ {
		if p.study(p.vantages[i], d, false) {
			left--
		}
	}
}

// studyOrigin shows it the routes that a vantage point already has to an origin.
func (p *Planner) studyOrigin(v *vantage, origin atlas.Origin) {
	for dests, left := p.atlas.Dests(origin), mostStudied; len(dests) > 0 && left > 0; dests = dests[1:] {
		if p.study(v, dests[0], true) {
			left--
		}
	}
}

func (p *Planner) study(v *vantage, d routeset.Dest, own bool) bool {
	var buf [route.MaxHops + 1]route.Addr
	r, ok := v.Routes.Route(d, buf[:0])
	if ok {
		p.chart().Learn(chart.Sketch{VP: v.Name, Dest: p.table.Addr(d), Route: r, Probed: ^probe.TTLSet(0)}, own)
		p.work += uint64(len(r.Hops))
	}
	return ok
}

// keepChart lets the chart go once nobody is sketching.
func (p *Planner) keepChart() {
	if c := &p.charting; c.chart != nil && !slices.ContainsFunc(p.vantages, func(v *vantage) bool { return v.sketching.active() }) {
		*c = charting{news: c.news}
	}
}

// unchart has the chart forget the ways into a hop that traffic has left.
func (p *Planner) unchart(vp route.VP, hop route.Addr) {
	if p.isCharting() {
		p.chart().Forget(vp, hop)
	}
}
