package eval

import (
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// judgeMinute does what the catalog's leader does for delay and loss, if a minute is due.
func (r *Run) judgeMinute() {
	c, minute := r.cluster, quality.Due(r.clusterTime())
	if minute <= c.quality.Through {
		return
	}
	reports := make([]*quality.Report, len(c.members))
	cores.Each(len(reports), func(i int) {
		m := c.members[i]
		reports[i] = m.meter.Report(c.quality.Ask(i, minute), func(read func(*shard.State)) { read(m.state) }, func(read func(*catalog.State)) { read(c.catalog) })
	})
	for _, f := range c.quality.Advance(minute, reports).Links {
		if f.Worst() == quality.Here {
			r.blames = append(r.blames, score.Blame{At: r.now, Figures: f})
		}
	}
}
