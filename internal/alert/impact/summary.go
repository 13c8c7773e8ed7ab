package impact

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/room"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	week, longestSummary = 7 * 24 * time.Hour, 3660 * 24 * time.Hour
	mostRounds           = 25_000
	// summaryWithin leaves time to send the answer while it is current.
	summaryWithin = 4 * time.Second
)

// harmKey names the paths of a round as they were last counted.
type harmKey struct {
	event        uint64
	round, paths uint32
	question     [sha256.Size]byte
}

// roundHarm is what a round did in all, and to each label if that was asked.
type roundHarm struct {
	all    digest.Spell
	labels map[string]digest.Spell
	// rider is set if another fault has cut most of its paths off.
	rider *riderHarm
	// expires is zero once its new routes can no longer change.
	expires time.Time
}

// pastRound is one that a summary counts, or a time in which a path was cut off with no event.
type pastRound struct {
	event *api.Event
	*api.Round
	roundHarm
}

// GetSummary adds up what the events of a span of time did.
func (d *Assessor) GetSummary(ctx context.Context, req *api.GetSummaryRequest) (*api.GetSummaryResponse, error) {
	deadline := time.Now().Add(summaryWithin)
	networks, now, err := d.ReadNetworks(ctx)
	until := min(cmp.Or(wire.Time(req.GetUntil()), now), now)
	span := digest.SpanOf(cmp.Or(wire.Time(req.GetSince()), until.Add(-week)), until)
	switch {
	case err != nil:
		return nil, err
	case span.Since >= until || span.Since < until.Add(-longestSummary):
		return nil, host.Refuse(connect.CodeInvalidArgument, "the span must begin before now and before its end, and be ten years at most")
	case span.Since < 0:
		return nil, host.Refuse(connect.CodeInvalidArgument, "the span must not begin before 1970")
	case req.GetTop() > host.MostRows:
		return nil, host.Refuse(connect.CodeInvalidArgument, "at most %d can be listed at once, not %d", host.MostRows, req.GetTop())
	case req.GetBy() != 0 && api.Name(req.GetBy()) == "", req.GetLabelKey() != "" && req.GetBy() != api.Grouping_GROUPING_LABEL:
		return nil, host.Refuse(connect.CodeInvalidArgument, "group by link, neighbour or label, and give a label's key only with the last")
	case req.GetHop() != "" && req.GetOrAtAsn() && req.GetFilter().GetAsn() != 0:
		return nil, host.Refuse(connect.CodeInvalidArgument, "ask for the events at a hop or at an AS, not both")
	case req.GetBy() == api.Grouping_GROUPING_NEIGHBOUR && len(networks.Own) == 0:
		return nil, inventory.ErrNoNetworks
	}
	res := &api.GetSummaryResponse{AsOf: wire.Stamp(now), Since: wire.Stamp(span.Since), Until: wire.Stamp(until), Step: durationpb.New(span.Step)}
	search := &api.ListEventsRequest{Since: res.Since, Until: res.Until, Filter: req.GetFilter(), Hop: req.GetHop(), MinPaths: 1, NoBackground: !req.GetBackground(), PageSize: 1}
	first, err := d.Host.ListEvents(ctx, search)
	if err != nil {
		return nil, err
	}
	rounds, err := d.roundsOfSpan(ctx, search)
	if err == nil && req.GetOrAtAsn() && req.GetFilter().GetAsn() != 0 {
		rounds, err = d.withRoundsAtAS(ctx, search, rounds)
	}
	if err == nil {
		err = d.addHarms(ctx, rounds, req, now, deadline)
	}
	if err == nil {
		rounds, err = d.withSpells(ctx, rounds, req, span, now)
	}
	rounds = d.withRiders(rounds)
	if err != nil {
		return nil, err
	}
	const rowBytes = 1024
	rows := 0
	for _, r := range rounds {
		rows += 1 + len(r.labels)
	}
	done, err := room.Work(ctx, int64(rows)*rowBytes)
	if err != nil {
		return nil, err
	}
	defer done()
	res.Watched = first.GetWatched()
	res.All, res.Rows = tolls(span, rounds, req.GetBy())
	if top := int(cmp.Or(req.GetTop(), host.UsualRows)); len(res.Rows) > top {
		res.Rows, res.MoreRows = res.Rows[:top], uint32(len(res.Rows)-top)
	}
	return res, nil
}

// longLapses returns those that some rounds' vantage points may have had. A path's own are in its trail.
func (d *Assessor) longLapses(ctx context.Context, rounds []pastRound, vp string, now route.Time) (map[route.VP][]digest.Stretch, error) {
	since := now
	for _, r := range rounds {
		since = min(since, wire.Time(r.GetBeganAt()))
	}
	lapses, err := d.Host.Lapses(ctx, &api.PathFilter{VantagePoint: vp}, since.Add(-digest.ShortLapse))
	long := map[route.VP][]digest.Stretch{}
	for vp, its := range lapses {
		for _, l := range its {
			if l.To.Sub(l.From) > digest.ShortLapse && !l.CutOff && !l.Own {
				long[vp] = append(long[vp], digest.Stretch{From: l.From, To: l.To})
			}
		}
		if last := len(long[vp]) - 1; last >= 0 && long[vp][last].To >= now {
			long[vp][last].To = 0 // it goes on, and the answer is kept for a while
		}
	}
	return long, err
}

func (d *Assessor) roundsOfSpan(ctx context.Context, search *api.ListEventsRequest) (rounds []pastRound, err error) {
	notes := d.Annotator()
	search.NoWatched, search.PageSize = true, 1000
	for more := true; more; more = search.PageToken != "" {
		page, err := d.Host.ListEvents(ctx, search)
		if err != nil {
			return nil, err
		}
		notes.Annotate(page)
		for _, e := range page.GetEvents() {
			for _, r := range e.GetRounds() {
				if r.GetPaths() > 0 && (search.GetHop() == "" || r.Presence != nil) {
					rounds = append(rounds, pastRound{event: e, Round: r})
				}
			}
		}
		if search.PageToken = page.GetNextPageToken(); len(rounds) > mostRounds {
			return nil, host.Refuse(connect.CodeInvalidArgument, "events happened over %d times in that span: shorten it, give a filter, or leave out the background", mostRounds)
		}
	}
	return rounds, nil
}

// withRoundsAtAS counts whole the rounds that were surely at the filter's AS.
func (d *Assessor) withRoundsAtAS(ctx context.Context, search *api.ListEventsRequest, rounds []pastRound) ([]pastRound, error) {
	search.OrAtAsn = true
	there, err := d.roundsOfSpan(ctx, search)
	there = slices.DeleteFunc(there, func(r pastRound) bool { return r.GetPresence() != api.Presence_PRESENCE_SURELY })
	whole := map[harmKey]bool{}
	for _, r := range there {
		whole[harmKey{event: r.event.GetId(), round: r.GetNumber()}] = true
	}
	return append(slices.DeleteFunc(rounds, func(r pastRound) bool { return whole[harmKey{event: r.event.GetId(), round: r.GetNumber()}] }), there...), err
}

// addHarms starts on no further round after the deadline.
func (d *Assessor) addHarms(ctx context.Context, rounds []pastRound, req *api.GetSummaryRequest, now route.Time, deadline time.Time) error {
	asked, err := d.keyOf(ctx, nil, req.GetFilter())
	if err != nil {
		return err
	}
	question := sha256.Sum256(fmt.Appendf(nil, "%v %q %x", req.GetBy() == api.Grouping_GROUPING_LABEL, req.GetLabelKey(), asked.filter))
	var unwatched map[route.VP][]digest.Stretch
	var held atomic.Int64
	var group errgroup.Group
	group.SetLimit(effectsAtOnce)
	begun, left := 0, 0
	for i := range rounds {
		r := &rounds[i]
		key := harmKey{r.event.GetId(), r.GetNumber(), r.GetPaths(), question}
		if held.Load() > harmsKept {
			break
		}
		if h, found := d.harms.get(asked.naming, key); found && (h.expires.IsZero() || time.Now().Before(h.expires)) {
			held.Add(int64(h.bytes()))
			r.roundHarm = h
			continue
		} else if begun++; begun > effectsAtOnce && time.Now().After(deadline) {
			left++
			continue
		}
		if begun == 1 {
			if unwatched, err = d.longLapses(ctx, rounds, req.GetFilter().GetVantagePoint(), now); err != nil {
				return err
			}
		}
		group.Go(func() (err error) {
			if r.roundHarm, err = d.harmOf(ctx, key, r.Round, req, unwatched); r.GetClosedAt() == nil || now.Sub(wire.Time(r.GetClosedAt())) < keepClosedEffect {
				r.expires = time.Now().Add(2 * keepOpenEffect)
			}
			if err == nil {
				held.Add(int64(r.bytes()))
				d.harms.put(asked.naming, key, r.roundHarm)
			}
			return err
		})
	}
	if err := group.Wait(); held.Load() > harmsKept {
		return host.Refuse(connect.CodeInvalidArgument, "the events of that span have too many labels for one report: give a label's key or a filter, or shorten the span")
	} else if err != nil || left == 0 {
		return err
	}
	return host.Refuse(connect.CodeResourceExhausted, "%d of %d rounds are still to be read: ask again", left, len(rounds))
}

func (d *Assessor) harmOf(ctx context.Context, key harmKey, r *api.Round, req *api.GetSummaryRequest, unwatched map[route.VP][]digest.Stretch) (h roundHarm, err error) {
	if r.Presence != nil && req.GetHop() == "" {
		req = proto.CloneOf(req)
		req.Filter.Asn = 0
	}
	sample, _, rider, err := d.sampleInTime(ctx, inRound(key.event, r), req.GetFilter(), false)
	var res *api.GetEventResponse
	if err == nil && req.GetBy() == api.Grouping_GROUPING_LABEL {
		res, err = d.Host.GetEvent(ctx, &api.GetEventRequest{Id: key.event, Round: key.round, Filter: req.GetFilter(), Top: math.MaxInt32})
	}
	spellOf := func(s digest.Sample, n uint32) digest.Spell {
		return digest.Spell{Paths: n, Phases: s.Phases(n, unwatched), Estimated: !s.Traced(n)}
	}
	harm := func(s digest.Sample) roundHarm {
		h := roundHarm{all: spellOf(s, key.paths)}
		if res != nil {
			h.labels = map[string]digest.Spell{}
			groups := s.OfLabels(d.directory())
			for _, x := range res.GetTopLabels() {
				if name, _, _ := strings.Cut(x.GetName(), "="); req.GetLabelKey() == "" || wire.LabelName(name) == wire.LabelName(req.GetLabelKey()) {
					h.labels[x.GetName()] = spellOf(groups[wire.FoldLabel(x.GetName())], x.GetPaths())
				}
			}
		}
		return h
	}
	if h = harm(sample); rider != nil {
		h.rider = riderHarmOf(rider, harm(rider.Alone()))
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = host.Refuse(connect.CodeUnavailable, "event %d was merged or aged out meanwhile: ask again", key.event)
	}
	return h, err
}

func tolls(span digest.Span, rounds []pastRound, by api.Grouping) (*api.Toll, []*api.Toll) {
	var all []digest.Spell
	groups, spelt, placeOf := map[string][]digest.Spell{}, wire.Spellings{}, placesOf(rounds)
	for _, r := range rounds {
		spell := r.all
		spell.Event, spell.From, spell.To = r.event.GetId(), wire.Time(r.GetBeganAt()), wire.Time(r.GetClosedAt())
		spell.NotUndone = r.event != nil && spell.To != 0 && r.GetNumber() == r.event.GetRound() && r.event.GetStatus() != api.EventStatus_EVENT_STATUS_UNDONE
		counted := func() digest.Spell {
			s := spell
			if s.To == 0 || s.NotUndone {
				s.NormalFrom(s.From.Add(event.SettleAfter))
			}
			return s
		}
		all = append(all, counted())
		add := func(name string) { groups[name] = append(groups[name], counted()) }
		switch by {
		case api.Grouping_GROUPING_LABEL:
			for name, harm := range r.labels {
				spell.Paths, spell.Phases, spell.Estimated = harm.Paths, harm.Phases, harm.Estimated
				spelt.Note(wire.FoldLabel(name), name)
				add(wire.FoldLabel(name))
			}
		case api.Grouping_GROUPING_NEIGHBOUR:
			l := r.GetLocality()
			spell.Unsure = !l.GetSure() && !l.GetDirectionUnknown() && l.GetSide() != api.Side_SIDE_UNKNOWN // those name no place
			add(show.Side(placeOf(r).GetLocality()))
		default:
			spell.Unsure = !r.GetCause().GetSure()
			add(show.Link(placeOf(r).GetCause()))
		}
	}
	var rows []*api.Toll
	for name, spells := range groups {
		rows = append(rows, span.Toll(cmp.Or(spelt[name], name), spells))
	}
	moved := func(t *api.Toll) float64 { return t.GetReroutedPathMinutes() + t.GetUnknownPathMinutes() }
	slices.SortFunc(rows, func(a, b *api.Toll) int {
		return cmp.Or(cmp.Compare(b.GetDarkPathMinutes(), a.GetDarkPathMinutes()), cmp.Compare(moved(b), moved(a)), cmp.Compare(a.GetName(), b.GetName()))
	})
	return span.Toll("", all), rows
}
