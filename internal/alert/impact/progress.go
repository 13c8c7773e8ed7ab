package impact

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	courseFormat = 1
	// An event's course is recorded once it has leastRecorded paths, in mostPoints at most.
	leastRecorded = 50
	mostPoints    = 200
	progressKeys  = "progress/"
)

// course is an event's counts over time. Ledgers know only the present, so it cannot be worked out later.
type course struct {
	Format int     `cbor:"1,keyasint"`
	Points []point `cbor:"2,keyasint"`
}

type point struct {
	_                         struct{} `cbor:",toarray"`
	At                        route.Time
	Round, Reported, Verified uint32
	Closed                    bool
}

func progressKey(id uint64) string { return fmt.Sprint(progressKeys, id) }

func decodeCourse(data []byte) (c course, err error) {
	if c.Format = courseFormat; len(data) == 0 {
		return c, nil
	}
	if err = codec.Unmarshal(data, &c); err == nil && c.Format != courseFormat {
		err = fmt.Errorf("an event's progress is stored in format %d, and this program reads format %d", c.Format, courseFormat)
	}
	return c, err
}

func (c course) messages() (out []*api.Progress) {
	for _, p := range c.Points {
		out = append(out, &api.Progress{At: wire.Stamp(p.At), Round: p.Round, Reported: p.Reported, Verified: p.Verified, Closed: p.Closed})
	}
	return out
}

// add notes where an event stands, and reports whether that differed enough from the last point to be kept.
func (c *course) add(now route.Time, e *api.Event) bool {
	t := e.GetTally()
	p := point{At: now, Round: e.GetRound(), Reported: t.GetReported(), Verified: t.GetStates()["changed"], Closed: e.GetClosedAt() != nil}
	var last point
	if n := len(c.Points); n > 0 {
		last = c.Points[n-1]
	}
	apart := func(a, b uint32) bool {
		return a != b && (max(a, b)-min(a, b) >= p.Reported/100 || p.Verified == p.Reported)
	}
	if p.Round != last.Round {
		last = point{At: max(last.At, wire.Time(e.GetBeganAt())), Round: p.Round}
		c.Points = append(c.Points, last)
	} else if last.Closed || !p.Closed && !apart(p.Reported, last.Reported) && !apart(p.Verified, last.Verified) {
		return false
	}
	p.At = max(last.At, cmp.Or(wire.Time(e.GetClosedAt()), now))
	for c.Points = append(c.Points, p); len(c.Points) > mostPoints; {
		c.thin()
	}
	return true
}

// stages finds where a round grew by much after it had stood still.
func (c course) stages(round uint32) (stages []digest.Stage) {
	const leastLull, leastShare = 20 * time.Second, 0.1
	points := slices.DeleteFunc(slices.Clone(c.Points), func(p point) bool { return p.Round != round })
	if len(points) == 0 {
		return nil
	}
	grew, level, all := points[0].At, uint32(0), points[len(points)-1].Reported
	for _, p := range points {
		if p.Reported <= level+all/50 {
			level = min(level, p.Reported)
			continue
		}
		if share := 1 - float64(level)/float64(all); p.At.Sub(grew) >= leastLull && share >= leastShare {
			stages = append(stages, digest.Stage{At: p.At, Share: share})
		}
		grew, level = p.At, p.Reported
	}
	return stages
}

// thin drops the point whose loss changes the area under the curves least.
func (c *course) thin() {
	least, cost := 1, -1.0
	for i := 1; i < len(c.Points)-1; i++ {
		a, b, z := c.Points[i-1], c.Points[i], c.Points[i+1]
		bend := func(y func(point) uint32) float64 {
			area := float64(b.At-a.At)*(float64(y(z))-float64(y(a))) - float64(z.At-a.At)*(float64(y(b))-float64(y(a)))
			return max(area, -area)
		}
		loss := bend(func(p point) uint32 { return p.Reported }) + bend(func(p point) uint32 { return p.Verified })
		if cost < 0 || loss < cost {
			least, cost = i, loss
		}
	}
	c.Points = slices.Delete(c.Points, least, least+1)
}

// Recorder adds to the courses of the events that are going on.
type Recorder struct {
	*host.Client
	pruned time.Time
}

func (r *Recorder) Step(ctx context.Context) error {
	now, err := r.Host.ReadCatalog(ctx, func(*catalog.State) {})
	if err != nil {
		return err
	}
	events, err := r.AllEvents(ctx, &api.ListEventsRequest{Since: wire.Stamp(now.Add(-time.Minute)), MinPaths: leastRecorded})
	if err != nil {
		return err
	}
	slices.SortFunc(events, func(a, b *api.Event) int { return cmp.Compare(b.GetTally().GetReported(), a.GetTally().GetReported()) })
	var swaps []*catalog.Swap
	for _, e := range events {
		swap := &catalog.Swap{Key: progressKey(e.GetId())}
		r.Peek(func(c *catalog.State) { swap.Old = c.Setting(swap.Key) })
		if c, err := decodeCourse(swap.Old); err == nil && len(swaps) < host.MostWrites && c.add(now, e) {
			swap.New, _ = codec.Marshal(c) // plain data always encodes
			swaps = append(swaps, swap)
		}
	}
	if time.Since(r.pruned) > host.PruneEvery {
		r.Peek(func(c *catalog.State) { swaps, r.pruned = append(swaps, host.Surplus(c, progressKeys)...), time.Now() })
	}
	return r.SwapEach(ctx, swaps)
}
