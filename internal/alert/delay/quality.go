// Package delay stores each minute's delay and loss, and answers for them.
package delay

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
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	QualityKey                = "quality"
	usualMinutes, mostMinutes = 60, 24*60 + 1
	mostHistoryRows           = 5000
)

// Meter stores each minute's figures, and answers for them.
type Meter struct {
	*inventory.Book
	quality host.Decoded[quality.State]
}

// ReadQuality returns the present state of delay and loss, which must not be modified.
func (d *Meter) ReadQuality(ctx context.Context) (s quality.State, now route.Time, err error) {
	data, now, err := d.Setting(ctx, QualityKey)
	if err == nil {
		s, err = d.quality.Of(data, decodeQuality)
	}
	return s, now, err
}

// GetQuality ranks a minute's links or labels by delay and loss, or gives the history of some.
func (d *Meter) GetQuality(ctx context.Context, req *api.GetQualityRequest) (*api.GetQualityResponse, error) {
	state, now, err := d.ReadQuality(ctx)
	if err != nil {
		return nil, err
	}
	notes := d.Annotator()
	x, err := ExcerptOf(notes.Territory, req, max(state.Through, quality.Due(now)-1)) // the minute that is due may be in the making
	if err != nil {
		return nil, err
	}
	res := &api.GetQualityResponse{AsOf: wire.Stamp(now), Since: wire.Stamp(x.First.Start()), Until: wire.Stamp((x.Last + 1).Start())}
	rows, err := ReadSheets(d.Client, x)
	if err != nil {
		return nil, err
	}
	res.EmptyMinutes = uint32(x.Last - x.First + 1)
	for i, r := range rows {
		if i == 0 || r.Minute != rows[i-1].Minute {
			if res.EmptyMinutes--; r.partial {
				res.PartialMinutes++
			}
		}
	}
	if top := int(cmp.Or(req.GetTop(), host.UsualRows)); !x.history() && len(rows) > top {
		rows, res.MoreRows = rows[:top], uint32(len(rows)-top)
	}
	for _, r := range rows {
		res.Rows = append(res.Rows, rowOf(notes, r))
	}
	for _, one := range slices.Backward(state.Degradations) {
		if !x.history() || x.Has(&one.Figures) {
			res.Degradations = append(res.Degradations, Degradation(notes, one, state.Through))
		}
	}
	return res, nil
}

// Excerpt is the figures that a request asks for.
type Excerpt struct {
	First, Last quality.Minute
	labels      bool
	// A history has one of these.
	label string
	Hops  []route.Addr
	// router has its addresses, if one is asked about. Its links' far ends may not be known, and so be on any page.
	router []route.Addr
	// there, if set, picks among the links of those hops.
	there func(*quality.Figures) bool
}

func (x Excerpt) history() bool { return x.label != "" || len(x.Hops) > 0 }

func (x Excerpt) Has(f *quality.Figures) bool {
	if !x.history() {
		return x.labels == (f.Label != "")
	}
	if x.label != "" || f.Label != "" {
		return strings.EqualFold(f.Label, x.label)
	}
	return (slices.Contains(x.Hops, f.Link.Hop) || slices.Contains(x.router, f.Near)) && (x.there == nil || x.there(f))
}

func (x Excerpt) onPage(page int) bool {
	hasHop := func(hop route.Addr) bool { return quality.PageOf(hop, "") == page }
	return !x.history() || x.router != nil || x.label != "" && quality.PageOf(route.Silent, x.label) == page || slices.ContainsFunc(x.Hops, hasHop)
}

func ExcerptOf(t inventory.Territory, req *api.GetQualityRequest, latest quality.Minute) (x Excerpt, err error) {
	bounded := func(at route.Time) quality.Minute {
		return quality.MinuteOf(min(max(at, quality.Minute(mostMinutes).Start()), (latest + 1).Start()))
	}
	if x.Last, x.labels = latest, req.GetByLabel(); req.GetUntil() != nil {
		x.Last = bounded(wire.Time(req.GetUntil())) - 1
	}
	key, value, isLabel := strings.Cut(req.GetLabel(), "=")
	if isLabel {
		x.label = wire.LabelName(key) + "=" + value
	}
	own := t.Inventory.Own(req.GetHop())
	port := len(own) > 0 && !t.Inventory.Ports[own[0]].RouterOnly().Called(req.GetHop())
	shared := port && slices.ContainsFunc(own, t.Inventory.Shared)
	if !port {
		x.router = own
	}
	asked, notAddress := wire.ParseAddr(req.GetHop())
	for _, addr := range own {
		x.Hops = append(x.Hops, t.Inventory.BothEnds(addr)...)
	}
	if notAddress == nil {
		x.Hops = t.Inventory.WholeLink(asked)
	}
	area := t.Inventory.Area(req.GetHop())
	x.there = func(f *quality.Figures) bool {
		there := t.FaultIn(area, linkOf(t, f))
		return there || f.Link.Hop == asked // which is how a link with a silent far end is asked for
	}
	if x.First = x.Last; req.GetSince() != nil {
		x.First = min(bounded(wire.Time(req.GetSince())), latest)
	} else if x.history() {
		x.First -= usualMinutes - 1
	}
	switch {
	case req.GetHop() != "" && (req.GetLabel() != "" || x.labels):
		err = errors.New("ask for a hop or for labels, not both")
	case req.GetHop() != "" && len(x.Hops) == 0:
		err = fmt.Errorf("%q is neither an address nor a name in the inventory", req.GetHop())
	case shared:
		err = fmt.Errorf("%q is on a shared subnet, and paths that leave by it show a neighbour's address: name that, or the router. For paths that come in, name %s", req.GetHop(), own[0])
	case req.GetLabel() != "" && !isLabel:
		err = fmt.Errorf("a label is written as key=value, not as %q", req.GetLabel())
	case req.GetSince() != nil && !x.history():
		err = errors.New("a ranking is of one minute, which until chooses: for a span, name a hop or a label")
	case x.First > x.Last || x.Last-x.First >= mostMinutes:
		err = errors.New("the span must hold a whole minute, and be a day at most")
	case req.GetTop() > host.MostRows:
		err = fmt.Errorf("at most %d can be listed at once, not %d", host.MostRows, req.GetTop())
	default:
		return x, nil
	}
	return x, connect.NewError(connect.CodeInvalidArgument, err)
}

// sheetRow is the figures of one link or label in one minute.
type sheetRow struct {
	quality.Figures
	Minute               quality.Minute
	partial, repliesOnly bool
}

// ReadSheets returns an excerpt's rows by minute, and the worst first.
func ReadSheets(d *host.Client, x Excerpt) (rows []sheetRow, err error) {
	for page := range quality.Pages {
		var stored [][]byte
		if x.onPage(page) {
			d.Peek(func(c *catalog.State) { stored, err = c.SheetPages(page, uint32(x.First), uint32(x.Last)) })
		}
		for _, data := range stored {
			var s quality.Sheet
			err = cmp.Or(err, codec.Unmarshal(data, &s))
			for _, f := range append(s.Links, s.Labels...) {
				if x.Has(&f) {
					rows = append(rows, sheetRow{f, s.Minute, s.Lacks > 0, f.Label == "" && slices.Contains(s.RepliesOnly, f.Link)})
				}
			}
		}
		if err != nil {
			return nil, fmt.Errorf("reading delay and loss: %w", err)
		} else if len(rows) > mostHistoryRows {
			return nil, host.Refuse(connect.CodeInvalidArgument, "that is over %d rows: shorten the span, or name one port", mostHistoryRows)
		}
	}
	slices.SortStableFunc(rows, func(a, b sheetRow) int {
		return cmp.Or(cmp.Compare(a.Minute, b.Minute), cmp.Compare(b.Worst(), a.Worst()), cmp.Compare(b.Probes, a.Probes))
	})
	return rows, nil
}

func rowOf(a inventory.Annotator, r sheetRow) *api.Quality {
	figure := func(known bool, value float32) *float32 {
		if !known {
			return nil
		}
		return new(float32(math.Round(10*float64(value)) / 10))
	}
	delay, loss := r.Verdicts[quality.Delay], r.Verdicts[quality.Loss]
	q := &api.Quality{
		Minute: wire.Stamp(r.Minute.Start()), Name: r.Label, Probes: r.Probes, VantagePoints: r.VPs, Partial: r.partial, RttMs: figure(r.RTT > 0, r.RTT),
		Delay: api.Level(delay + 1), AddedMs: figure(delay != quality.TooLittle, r.Added),
		Loss: api.Level(loss + 1), LossPercent: figure(loss != quality.TooLittle, 100*r.Loss),
	}
	if r.Label != "" {
		return q
	}
	if r.repliesOnly && loss == quality.Here {
		q.RepliesOnly = new(true)
	}
	q.Hop, q.VantagePoint, q.Link = r.Link.Hop.String(), string(r.Link.VP), linkOf(a.Territory, &r.Figures)
	a.Cause(q.Link)
	q.Locality, q.Name = a.Locality(q.Link), show.Crossed(q)
	return q
}

func linkOf(t inventory.Territory, f *quality.Figures) *api.Cause {
	c := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: f.Sure}
	if f.Near.Answers() {
		c.Ends = []*api.Suspect{{Address: f.Near.String(), Asn: uint32(t.Origins.Of(f.Near)), RouterOnly: true}}
	}
	if !f.Link.Onward {
		c.Ends = append(c.Ends, &api.Suspect{Address: f.Link.Hop.String(), Asn: uint32(t.Origins.Of(f.Link.Hop))})
	}
	return c
}

// Degradation puts one in the API's terms, as it stands after some minute.
func Degradation(a inventory.Annotator, d *quality.Degradation, through quality.Minute) *api.Degradation {
	m := &api.Degradation{
		Id:     IDOf(d),
		Latest: rowOf(a, sheetRow{d.Figures, d.Seen, d.Partial, d.RepliesOnly}), BeganAt: wire.Stamp(d.Began.Start()), Settled: d.Settled,
	}
	if d.Ended != 0 {
		m.EndedAt = wire.Stamp((d.Ended + 1).Start())
	}
	if d.Withdrawn {
		m.Withdrawn = new(true)
	} else if d.Unconfirmed(through) {
		m.Unconfirmed = new(true)
	}
	m.Summary = show.Degraded(m, rowOf(a, sheetRow{Figures: d.Peak, repliesOnly: d.RepliesOnly}))
	return m
}

func IDOf(d *quality.Degradation) string {
	return fmt.Sprintf("%d-%08x", d.Began, crc32.ChecksumIEEE(fmt.Append(nil, d.Figures.Link.Hop, d.Figures.Link.Onward, d.Figures.Link.VP)))
}
