package oncall

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/report"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const (
	// sampleSize puts a share within about two points of the truth, 19 times in 20.
	sampleSize = 2000
	// enoughHits put a count within a fifth of the truth as often.
	enoughHits = 100
	// ranked is how many vantage points, origins and labels a description lists.
	ranked = 15
)

// DescribeEvent sums an event up.
func (d *Desk) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	_, description, err := d.describe(ctx, req)
	return description, err
}

// GetReport returns an event's post-mortem page.
func (d *Desk) GetReport(ctx context.Context, req *api.DescribeEventRequest) (*api.Report, error) {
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
	watched, err := d.host.GetEvent(ctx, &api.GetEventRequest{Id: counts.GetEvent().GetId(), Round: counts.GetEvent().GetRound(), Watched: true})
	if err != nil {
		return nil, err
	}
	counts.Watched, description.Watched = watched.GetWatched(), watched.GetWatched()
	html, err := report.Page(counts, description)
	return &api.Report{AsOf: description.GetAsOf(), Html: html}, err
}

func (d *Desk) describe(ctx context.Context, req *api.DescribeEventRequest) (*api.GetEventResponse, *api.Description, error) {
	res, err := d.host.GetEvent(ctx, &api.GetEventRequest{Id: req.GetId(), Round: req.GetRound(), Top: ranked, Effect: true})
	if err != nil {
		return nil, nil, err
	}
	sample, err := d.assess(ctx, res, nil)
	if err != nil {
		return nil, nil, err
	}
	var progress []byte
	d.peek(func(c *catalog.State) { progress = c.Setting(progressKey(res.GetEvent().GetId())) })
	notes := d.annotator()
	notes.headlines = true
	notes.annotate(res)
	if err := d.addMessages(notes.territory, res.GetEvent()); err != nil {
		return nil, nil, err
	}
	dir := d.directory()
	dir.Name = notes.inventory.name
	out := sample.Describe(res, dir)
	course, err := decodeCourse(progress)
	out.Example, out.Progress = res.GetExample(), course.messages()
	out.Recovery, out.MergedFrom = res.GetRecovery(), res.GetMergedFrom()
	return res, out, err
}

// directory has all but the names of hops.
func (d *Desk) directory() (dir digest.Directory) {
	d.peek(func(c *catalog.State) { dir.Origin, dir.Weight = c.Origins().Of, c.Weights().Of })
	dir.Labels = func(dest route.Addr) (labels map[string]string) {
		d.peek(func(c *catalog.State) { labels = c.Labels(dest) })
		return labels
	}
	return dir
}

// sample reads about sampleSize of an event's reported paths, with their course in time. The event's tally must count those that pass the filter.
func (d *Desk) sample(ctx context.Context, e *api.Event, filter *api.PathFilter) (digest.Sample, []*api.Path, error) {
	return d.sampleInTime(ctx, e, filter, true)
}

func (d *Desk) sampleInTime(ctx context.Context, e *api.Event, filter *api.PathFilter, timed bool) (digest.Sample, []*api.Path, error) {
	sample, paths, err := d.draw(ctx, e, filter, timed)
	if err == nil {
		err = d.follow(ctx, e, filter, sample, paths)
	}
	return sample, paths, err
}

// draw adds to an even sample the paths that were traced as cut off, if it has too few of them to go by.
func (d *Desk) draw(ctx context.Context, e *api.Event, filter *api.PathFilter, timed bool) (digest.Sample, []*api.Path, error) {
	sample, paths, err := d.sampleOf(ctx, e, filter, sampleSize, timed)
	drawn, hits := oneIn(e, sampleSize), sample.CutShort()
	if err != nil || drawn <= 1 || hits >= enoughHits || d.host.Upgrading() {
		return sample, paths, err
	}
	var short []*api.Path
	// A hit or two may be all that there are.
	req := &api.ListPathsRequest{
		EventId: e.GetId(), Round: e.GetRound(), States: reported, Filter: filter, Routes: true, OneIn: max((max(hits, 2)-2)*drawn/sampleSize, 1),
	}
	if err := eachListed(ctx, d.host.ListCutShort, req, func(p *api.Path) { short = append(short, p) }); err != nil {
		return nil, nil, err
	}
	return sample.With(paths, short, req.GetOneIn())
}

func oneIn(e *api.Event, size uint32) uint32 { return (e.GetTally().GetReported() + size/2) / size }

// sampleOf reads round trips only if it is timed, since they are in the paths' histories.
func (d *Desk) sampleOf(ctx context.Context, e *api.Event, filter *api.PathFilter, size uint32, timed bool) (digest.Sample, []*api.Path, error) {
	var paths []*api.Path
	err := d.eachPath(ctx, &api.ListPathsRequest{
		EventId: e.GetId(), Round: e.GetRound(), States: reported, Filter: filter, Routes: true, Details: timed,
		OneIn: oneIn(e, size),
	}, func(p *api.Path) { paths = append(paths, p) })
	if err != nil {
		return nil, nil, err
	}
	sample, err := digest.Read(paths)
	if err == nil {
		err = d.outdate(sample, wire.Time(e.GetBeganAt()))
	}
	return sample, paths, err
}

// outdate keeps paths from being called slower than a link that had itself slowed just before they left it.
func (d *Desk) outdate(sample digest.Sample, began route.Time) error {
	x := excerpt{first: quality.MinuteOf(began) - 1, last: quality.MinuteOf(began), hops: sample.LeftBySlower()}
	if len(x.hops) == 0 {
		return nil
	}
	rows, err := d.readSheets(x)
	for _, r := range rows {
		if r.Verdicts[quality.Delay] >= quality.Raised {
			sample.Outdate(r.Link.Hop, r.minute.Start())
		}
	}
	return err
}
