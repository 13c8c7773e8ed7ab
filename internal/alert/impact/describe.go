// Package impact says what events did to paths, and what planned work would do.
package impact

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/delay"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/hearsay"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/report"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const (
	// enoughHits put a count within a fifth of the truth as often.
	enoughHits = 100
	// ranked is how many vantage points, origins and labels a description lists.
	ranked = 15
)

// Assessor has the calls of the public API about impact. It is safe for concurrent use.
type Assessor struct {
	*inventory.Book
	effects effects
	harms   harms
}

// DescribeEvent sums an event up.
func (d *Assessor) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	_, description, err := d.describe(ctx, req)
	return description, err
}

// GetReport returns an event's post-mortem page.
func (d *Assessor) GetReport(ctx context.Context, req *api.DescribeEventRequest) (*api.Report, error) {
	counts, description, err := d.describe(ctx, req)
	if err != nil {
		return nil, err
	}
	if req.GetRound() != 0 { // or one round of a flap would read as the whole event
		_, latest, err := d.describe(ctx, &api.DescribeEventRequest{Id: counts.GetEvent().GetId()})
		if err != nil {
			return nil, err
		}
		if e := latest.GetEvent(); e.GetId() == counts.GetEvent().GetId() && e.GetRound() > counts.GetEvent().GetRound() {
			counts.Event.Rounds = e.GetRounds()
		}
	}
	watched, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: counts.GetEvent().GetId(), Round: counts.GetEvent().GetRound(), Watched: true})
	if err != nil {
		return nil, err
	}
	counts.Watched, description.Watched = watched.GetWatched(), watched.GetWatched()
	html, err := report.Page(counts, description)
	return &api.Report{AsOf: description.GetAsOf(), Html: html}, err
}

func (d *Assessor) describe(ctx context.Context, req *api.DescribeEventRequest) (*api.GetEventResponse, *api.Description, error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: req.GetId(), Round: req.GetRound(), Top: ranked, Effect: true})
	if err != nil {
		return nil, nil, err
	}
	sample, err := d.Assess(ctx, res, nil)
	if err != nil {
		return nil, nil, err
	}
	var progress []byte
	d.Peek(func(c *catalog.State) { progress = c.Setting(progressKey(res.GetEvent().GetId())) })
	notes := d.Annotator()
	notes.Headlines = true
	notes.Annotate(res)
	if err := hearsay.AddTo(d.Client, notes.Territory, res.GetEvent()); err != nil {
		return nil, nil, err
	}
	dir := d.directory()
	dir.Name = notes.Inventory.Name
	out := sample.Describe(res, dir)
	course, err := decodeCourse(progress)
	out.Example, out.Progress = res.GetExample(), course.messages()
	out.Recovery, out.MergedFrom = res.GetRecovery(), res.GetMergedFrom()
	return res, out, err
}

// directory has all but the names of hops.
func (d *Assessor) directory() (dir digest.Directory) {
	d.Peek(func(c *catalog.State) { dir.Origin, dir.Weight = c.Origins().Of, c.Weights().Of })
	dir.Labels = func(dest route.Addr) (labels map[string]string) {
		d.Peek(func(c *catalog.State) { labels = c.Labels(dest) })
		return labels
	}
	return dir
}

// Sample reads about sampleSize of an event's reported paths, with their course in time. The event's tally must count those that pass the filter.
func (d *Assessor) Sample(ctx context.Context, e *api.Event, filter *api.PathFilter) (digest.Sample, []*api.Path, error) {
	sample, paths, _, err := d.sampleInTime(ctx, e, filter, true)
	return sample, paths, err
}

// SampleWithRider is Sample for rules. It also counts a large outage elsewhere that only the round can tell of, and then returns the round's own sample too.
func (d *Assessor) SampleWithRider(ctx context.Context, e *api.Event, filter *api.PathFilter) (with, own digest.Sample, _ []*api.Path, _ error) {
	sample, paths, rider, err := d.sampleInTime(ctx, e, filter, true)
	if rider == nil {
		return sample, nil, paths, err
	}
	return rider.WithRound(), sample, paths, err
}

func (d *Assessor) sampleInTime(ctx context.Context, e *api.Event, filter *api.PathFilter, timed bool) (_ digest.Sample, _ []*api.Path, rider *digest.Rider, _ error) {
	sample, paths, err := d.draw(ctx, e, filter, timed)
	if err == nil {
		rider, err = d.follow(ctx, e, filter, sample, paths)
	}
	return sample, paths, rider, err
}

// draw adds to an even sample the paths that were traced as cut off, if it has too few of them to go by.
func (d *Assessor) draw(ctx context.Context, e *api.Event, filter *api.PathFilter, timed bool) (digest.Sample, []*api.Path, error) {
	sample, paths, drawn, err := d.evenSample(ctx, e, filter, host.SampleSize, timed)
	hits := sample.CutShort()
	if err != nil || drawn <= 1 || hits >= enoughHits {
		return sample, paths, err
	}
	// A hit or two may be all that there are.
	req := &api.ListPathsRequest{
		EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Filter: filter, Routes: true, OneIn: max((max(hits, 2)-2)*drawn/host.SampleSize, 1),
	}
	short, err := host.Draw(ctx, d.Host.ListCutShort, req, host.SampleSize)
	if err != nil {
		return nil, nil, err
	}
	return sample.With(paths, short, req.GetOneIn())
}

// SampleOf reads round trips only if it is timed, since they are in the paths' histories.
func (d *Assessor) SampleOf(ctx context.Context, e *api.Event, filter *api.PathFilter, size uint32, timed bool) (digest.Sample, []*api.Path, error) {
	sample, paths, _, err := d.evenSample(ctx, e, filter, size, timed)
	return sample, paths, err
}

func (d *Assessor) evenSample(ctx context.Context, e *api.Event, filter *api.PathFilter, size uint32, timed bool) (_ digest.Sample, _ []*api.Path, oneIn uint32, _ error) {
	req := &api.ListPathsRequest{
		EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Filter: filter, Routes: true, Details: timed, OneIn: host.OneIn(e, size),
	}
	paths, err := host.Draw(ctx, d.Host.ListPaths, req, size)
	if err != nil {
		return nil, nil, 0, err
	}
	sample, err := digest.Read(paths)
	if err == nil {
		err = d.outdate(sample, wire.Time(e.GetBeganAt()))
	}
	return sample, paths, req.GetOneIn(), err
}

// outdate keeps paths from being called slower than a link that had itself slowed just before they left it.
func (d *Assessor) outdate(sample digest.Sample, began route.Time) error {
	x := delay.Excerpt{First: quality.MinuteOf(began) - 1, Last: quality.MinuteOf(began), Hops: sample.LeftBySlower()}
	if len(x.Hops) == 0 {
		return nil
	}
	rows, err := delay.ReadSheets(d.Client, x)
	for _, r := range rows {
		if r.Verdicts[quality.Delay] >= quality.Raised {
			sample.Outdate(r.Link.Hop, r.Minute.Start())
		}
	}
	return err
}
