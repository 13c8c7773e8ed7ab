package oncall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	usualMinutes, mostMinutes = 60, 24*60 + 1
	mostHistoryRows           = 5000
)

// readQuality returns the present state of delay and loss, which must not be modified.
func (d *Desk) readQuality(ctx context.Context) (s quality.State, now route.Time, err error) {
	data, now, err := d.setting(ctx, qualityKey)
	if err == nil {
		s, err = d.quality.of(data, decodeQuality)
	}
	return s, now, err
}

// GetQuality ranks a minute's links or labels by delay and loss, or gives the history of some.
func (d *Desk) GetQuality(ctx context.Context, req *api.GetQualityRequest) (*api.GetQualityResponse, error) {
	state, now, err := d.readQuality(ctx)
	if err != nil {
		return nil, err
	}
	notes := d.annotator()
	x, err := notes.excerptOf(req, max(state.Through, quality.Due(now)-1)) // the minute that is due may be in the making
	if err != nil {
		return nil, err
	}
	res := &api.GetQualityResponse{AsOf: wire.Stamp(now), Since: wire.Stamp(x.first.Start()), Until: wire.Stamp((x.last + 1).Start())}
	rows, err := d.readSheets(x)
	if err != nil {
		return nil, err
	}
	res.EmptyMinutes = uint32(x.last - x.first + 1)
	for i, r := range rows {
		if i == 0 || r.minute != rows[i-1].minute {
			if res.EmptyMinutes--; r.partial {
				res.PartialMinutes++
			}
		}
	}
	if top := int(cmp.Or(req.GetTop(), usualRows)); !x.history() && len(rows) > top {
		rows, res.MoreRows = rows[:top], uint32(len(rows)-top)
	}
	for _, r := range rows {
		res.Rows = append(res.Rows, notes.quality(r))
	}
	for _, one := range slices.Backward(state.Degradations) {
		if !x.history() || x.has(&one.Figures) {
			res.Degradations = append(res.Degradations, notes.degradation(one))
		}
	}
	return res, nil
}

// excerpt is the figures that a request asks for.
type excerpt struct {
	first, last quality.Minute
	labels      bool
	// A history has one of these.
	label string
	hops  []route.Addr
	// router has its addresses, if one is asked about. Its links' far ends may not be known, and so be on any page.
	router []route.Addr
	// there, if set, picks among the links of those hops.
	there func(*quality.Figures) bool
}

func (x excerpt) history() bool { return x.label != "" || len(x.hops) > 0 }

func (x excerpt) has(f *quality.Figures) bool {
	if !x.history() {
		return x.labels == (f.Label != "")
	}
	if x.label != "" || f.Label != "" {
		return strings.EqualFold(f.Label, x.label)
	}
	return (slices.Contains(x.hops, f.Link.Hop) || slices.Contains(x.router, f.Near)) && (x.there == nil || x.there(f))
}

func (x excerpt) onPage(page int) bool {
	hasHop := func(hop route.Addr) bool { return quality.PageOf(hop, "") == page }
	return !x.history() || x.router != nil || x.label != "" && quality.PageOf(route.Silent, x.label) == page || slices.ContainsFunc(x.hops, hasHop)
}

func (t territory) excerptOf(req *api.GetQualityRequest, latest quality.Minute) (x excerpt, err error) {
	bounded := func(at route.Time) quality.Minute {
		return quality.MinuteOf(min(max(at, quality.Minute(mostMinutes).Start()), (latest + 1).Start()))
	}
	if x.last, x.labels = latest, req.GetByLabel(); req.GetUntil() != nil {
		x.last = bounded(wire.Time(req.GetUntil())) - 1
	}
	key, value, isLabel := strings.Cut(req.GetLabel(), "=")
	if isLabel {
		x.label = wire.LabelName(key) + "=" + value
	}
	own := t.inventory.Own(req.GetHop())
	port := len(own) > 0 && !t.inventory.Ports[own[0]].RouterOnly().Called(req.GetHop())
	shared := port && slices.ContainsFunc(own, t.inventory.Shared)
	if !port {
		x.router = own
	}
	asked, notAddress := wire.ParseAddr(req.GetHop())
	for _, addr := range own {
		x.hops = append(x.hops, t.inventory.bothEnds(addr)...)
	}
	if notAddress == nil {
		x.hops = t.inventory.wholeLink(asked)
	}
	area := t.inventory.area(req.GetHop())
	x.there = func(f *quality.Figures) bool {
		there := t.faultIn(area, t.linkOf(f))
		return there || f.Link.Hop == asked // which is how a link with a silent far end is asked for
	}
	if x.first = x.last; req.GetSince() != nil {
		x.first = min(bounded(wire.Time(req.GetSince())), latest)
	} else if x.history() {
		x.first -= usualMinutes - 1
	}
	switch {
	case req.GetHop() != "" && (req.GetLabel() != "" || x.labels):
		err = errors.New("ask for a hop or for labels, not both")
	case req.GetHop() != "" && len(x.hops) == 0:
		err = fmt.Errorf("%q is neither an address nor a name in the inventory", req.GetHop())
	case shared:
		err = fmt.Errorf("%q is on a shared subnet, and paths that leave by it show a neighbour's address: name that, or the router. For paths that come in, name %s", req.GetHop(), own[0])
	case req.GetLabel() != "" && !isLabel:
		err = fmt.Errorf("a label is written as key=value, not as %q", req.GetLabel())
	case req.GetSince() != nil && !x.history():
		err = errors.New("a ranking is of one minute, which until chooses: for a span, name a hop or a label")
	case x.first > x.last || x.last-x.first >= mostMinutes:
		err = errors.New("the span must hold a whole minute, and be a day at most")
	case req.GetTop() > mostRows:
		err = fmt.Errorf("at most %d can be listed at once, not %d", mostRows, req.GetTop())
	default:
		return x, nil
	}
	return x, connect.NewError(connect.CodeInvalidArgument, err)
}

// sheetRow is the figures of one link or label in one minute.
type sheetRow struct {
	quality.Figures
	minute  quality.Minute
	partial bool
}

// readSheets returns an excerpt's rows by minute, and the worst first.
func (d *Desk) readSheets(x excerpt) (rows []sheetRow, err error) {
	for page := range quality.Pages {
		var stored [][]byte
		if x.onPage(page) {
			d.peek(func(c *catalog.State) { stored, err = c.SheetPages(page, uint32(x.first), uint32(x.last)) })
		}
		for _, data := range stored {
			var s quality.Sheet
			err = cmp.Or(err, codec.Unmarshal(data, &s))
			for _, f := range append(s.Links, s.Labels...) {
				if x.has(&f) {
					rows = append(rows, sheetRow{f, s.Minute, s.Lacks > 0})
				}
			}
		}
		if err != nil {
			return nil, fmt.Errorf("reading delay and loss: %w", err)
		} else if len(rows) > mostHistoryRows {
			return nil, refuse(connect.CodeInvalidArgument, "that is over %d rows: shorten the span, or name one port", mostHistoryRows)
		}
	}
	slices.SortStableFunc(rows, func(a, b sheetRow) int {
		return cmp.Or(cmp.Compare(a.minute, b.minute), cmp.Compare(b.Worst(), a.Worst()), cmp.Compare(b.Probes, a.Probes))
	})
	return rows, nil
}

func (a annotator) quality(r sheetRow) *api.Quality {
	figure := func(known bool, value float32) *float32 {
		if !known {
			return nil
		}
		return new(float32(math.Round(10*float64(value)) / 10))
	}
	delay, loss := r.Verdicts[quality.Delay], r.Verdicts[quality.Loss]
	q := &api.Quality{
		Minute: wire.Stamp(r.minute.Start()), Name: r.Label, Probes: r.Probes, VantagePoints: r.VPs, Partial: r.partial, RttMs: figure(r.RTT > 0, r.RTT),
		Delay: api.Level(delay + 1), AddedMs: figure(delay != quality.TooLittle, r.Added),
		Loss: api.Level(loss + 1), LossPercent: figure(loss != quality.TooLittle, 100*r.Loss),
	}
	if r.Label != "" {
		return q
	}
	q.Hop, q.VantagePoint, q.Link = r.Link.Hop.String(), string(r.Link.VP), a.linkOf(&r.Figures)
	a.cause(q.Link)
	q.Locality, q.Name = a.locality(q.Link), show.Crossed(q)
	return q
}

func (t territory) linkOf(f *quality.Figures) *api.Cause {
	c := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: f.Sure}
	if f.Near.Answers() {
		c.Ends = []*api.Suspect{{Address: f.Near.String(), Asn: uint32(t.origins.Of(f.Near)), RouterOnly: true}}
	}
	if !f.Link.Onward {
		c.Ends = append(c.Ends, &api.Suspect{Address: f.Link.Hop.String(), Asn: uint32(t.origins.Of(f.Link.Hop))})
	}
	return c
}

func (a annotator) degradation(d *quality.Degradation) *api.Degradation {
	m := &api.Degradation{
		Id:     idOf(d),
		Latest: a.quality(sheetRow{d.Figures, d.Seen, d.Partial}), BeganAt: wire.Stamp(d.Began.Start()), Settled: d.Settled,
	}
	if m.Summary = show.Arising(m.Latest); d.Ended != 0 {
		m.EndedAt, m.Summary = wire.Stamp((d.Ended + 1).Start()), show.Arose(a.quality(sheetRow{Figures: d.Peak}), d.Settled)
	}
	return m
}

func idOf(d *quality.Degradation) string {
	return fmt.Sprintf("%d-%08x", d.Began, crc32.ChecksumIEEE(fmt.Append(nil, d.Figures.Link.Hop, d.Figures.Link.Onward, d.Figures.Link.VP)))
}
