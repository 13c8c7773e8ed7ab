package metrics

import (
	"context"
	"math"

	"changewatch.dev/changewatch/api"
)

// mostSeries is how many links have figures in a scrape, and as many labels: the worst, and then the busiest.
const mostSeries = 200

func (c cluster) quality(ctx context.Context, s sink) {
	if links, err := c.GetQuality(ctx, &api.GetQualityRequest{Top: mostSeries}); err == nil {
		open := 0.0
		for _, d := range links.GetDegradations() {
			open += one(d.GetEndedAt() == nil)
		}
		s.gauge("degraded_links", "Links that add delay or lose packets, or are not yet seen to have recovered.", open)
		s.gauge("quality_whole", "1 if the last minute has figures of delay and loss, and lacks no shard's probes.", one(links.GetEmptyMinutes()+links.GetPartialMinutes() == 0))
		for _, q := range links.GetRows() {
			if ends := q.GetLink().GetEnds(); !ends[len(ends)-1].GetRouterOnly() {
				s.quality("link", q, "hop", q.GetHop(), "vp", q.GetVantagePoint())
			} else {
				s.quality("link", q, "hop", "after "+q.GetHop(), "vp", q.GetVantagePoint())
			}
		}
	}
	labels, _ := c.GetQuality(ctx, &api.GetQualityRequest{ByLabel: true, Top: mostSeries})
	for _, q := range labels.GetRows() {
		s.quality("label", q, "label", q.GetName())
	}
}

// scaled divides a figure of one decimal, without the digits that widening it would add.
func scaled(figure float32, by float64) float64 { return math.Round(10*float64(figure)) / (10 * by) }

// quality leaves out the figures for which there was too little evidence.
func (s sink) quality(kind string, q *api.Quality, labels ...string) {
	if q.RttMs != nil {
		s.gauge(kind+"_rtt_seconds", "The last minute's mean round trip.", scaled(q.GetRttMs(), 1000), labels...)
	}
	if q.AddedMs != nil {
		s.gauge(kind+"_added_delay_seconds", "How much longer than usual the last minute's round trips took.", scaled(q.GetAddedMs(), 1000), labels...)
	}
	if q.LossPercent != nil {
		s.gauge(kind+"_loss_ratio", "The share of the last minute's probes that were lost.", scaled(q.GetLossPercent(), 100), labels...)
	}
}
