package oncall

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// describeEvery spaces the descriptions of an event that goes on, since each reads all its paths.
	describeEvery = 10 * time.Second
	// thisLook is the life of an answer that no other look may use.
	thisLook = time.Nanosecond
	// recountEvery spaces the counts of the tracked paths that pass a rule's filters.
	recountEvery = time.Minute
	// shiftsRead is how many of an event's paths say whether it left a window's hops. Every event in a window is asked.
	shiftsRead = 64
	// longestLapse between two looks allows for the rest, and for finding shards to be silent. A longer one is an outage.
	longestLapse = 12 * time.Second
)

// ListAlerts returns the alerts that fire or have lately closed.
func (d *Desk) ListAlerts(ctx context.Context, _ *api.ListAlertsRequest) (*api.ListAlertsResponse, error) {
	state, now, err := d.ReadAlerts(ctx)
	if err != nil {
		return nil, err
	}
	return d.setup.Load().Shown(state.List(now)), nil
}

// watcher shows the state of alerts what events are doing. It holds nothing but answers that are dear to get again.
type watcher struct {
	*Desk
	// reading is the Desk that does without the silent shards, and asked has its answers in the last look.
	reading    *Desk
	silent     []int
	asked      map[question]answer
	complained time.Time
	// looked is when its last look ended. resumed and lastSilent are as in a Look.
	looked, resumed route.Time
	lastSilent      map[int]route.Time
	// callers is the last roll call since it resumed.
	callers map[string]alert.Caller
}

// question is about an event's round, a rule, or both.
type question struct {
	setup  *setup
	rule   string
	event  uint64
	round  uint32
	closed bool
	topic  topic
	// vantagePoints is their number, when their names are asked for.
	vantagePoints uint32
	ripe          bool
	// told is whatever else it is about.
	told string
}

type topic uint8

const (
	trackedPaths topic = iota
	// trackedInReserve is counted all the time, for when shards fall silent. trackedPaths is counted afresh for an event.
	trackedInReserve
	weightOfPaths
	tollOfRound
	pathsOfPlace
	wholeEvent
	latestEvents
	drawOfRound
	shiftsOfPaths
	scopeOfHops
	namesOfVantagePoints
	description
	lostPathsAway
	leftCutOff
	eventOfClaim
	deadHop
	pathsThroughHop
	passageOfWork
	pathsToDestination
	probingNow
	callsOfProbers
	lapsesOfProbers
)

type answer struct {
	at    route.Time
	value any
}

// looking is one look in the making.
type looking struct {
	// Desk reads the shards that answer.
	*Desk
	// mu guards asked, places, unread and look.Tracked while rules are read side by side. It is never held across a call.
	mu             sync.Mutex
	known, asked   map[question]answer
	ctx            context.Context
	cfg            *setup
	state          *alert.State
	now, since     route.Time
	look           *alert.Look
	sights         map[uint64]*alert.Sight
	places         map[uint64]*fault.Place
	followedEvents map[uint64]*api.Event
	// outageRules are, by event, those under which it has an outage to be told of.
	outageRules map[uint64][]string
	// apart counts, by event, its paths that rules on outages have found to break elsewhere.
	apart map[uint64]uint32
	// unread are the events that could not be read, with why.
	unread map[uint64]error
	// unjudged is why some rules could not be read for.
	unjudged error
}

// heed makes the watcher do without the shards that are silent, and only those.
func (w *watcher) heed(silent []int) {
	if w.reading != nil && slices.Equal(silent, w.silent) {
		return
	}
	if w.silent, w.reading, w.asked = silent, w.Desk, nil; len(silent) > 0 {
		w.reading = New(w.Host.Without(silent), w.Peek, w.Log) // with caches of its own, which clients never see
		w.reading.Summons = w.Summons
		w.Log.Warn("alerts are judged without the paths of some shards, until those answer", "shards", silent)
	}
}

// noteLapses keeps track of when nothing may have been probed.
func (w *watcher) noteLapses(look *alert.Look) {
	if look.At.Sub(w.looked) > longestLapse {
		w.resumed, w.lastSilent, w.callers = look.At, map[int]route.Time{}, nil
	}
	for _, index := range look.Silent {
		w.lastSilent[index] = look.At
	}
	look.Resumed, look.LastSilent = w.resumed, w.lastSilent
}

func (w *watcher) step(ctx context.Context) error {
	silent := w.Host.Silent(ctx)
	state, now, err := w.ReadAlerts(ctx)
	if err != nil {
		return err
	}
	if cfg := w.config(); state.Inherits(cfg) {
		_, err := w.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
			s.Inherit(cfg, now)
			return nil
		})
		return err
	}
	w.heed(silent)
	look := &alert.Look{At: now, Merged: map[uint64]uint64{}, Silent: silent, Tracked: map[string]uint32{}, Mixed: w.Host.Mixed()}
	w.noteLapses(look)
	l := &looking{
		Desk: w.reading, known: w.asked, asked: map[question]answer{}, ctx: ctx, cfg: w.setup.Load(), state: state,
		now: now, since: state.SinceWhole(now), look: look, sights: map[uint64]*alert.Sight{}, unread: map[uint64]error{}, outageRules: map[uint64][]string{},
		places: map[uint64]*fault.Place{}, apart: map[uint64]uint32{},
	}
	if w.asked = l.asked; len(silent) > 0 {
		l.since = state.Since(now)
	}
	for _, part := range []func() error{l.readFollowed, l.followed, l.planned, l.outages, l.matching, l.describe} {
		if err := part(); err != nil {
			return err
		}
	}
	if look.RollCall, err = w.callRoll(l); err != nil {
		w.Complain(&w.complained, "finding the vantage points that are not heard", err)
	}
	for id, err := range l.unread {
		delete(l.sights, id)
		w.Complain(&w.complained, fmt.Sprint("judging event ", id), err)
	}
	if l.unjudged != nil {
		w.Complain(&w.complained, "judging some rules", l.unjudged)
	}
	look.Partial = len(silent)+len(l.unread) > 0 || l.unjudged != nil
	for _, id := range slices.Sorted(maps.Keys(l.sights)) {
		look.Events = append(look.Events, l.sights[id])
	}
	var abandoned []*alert.Letter
	ended, err := w.ChangeAlerts(ctx, func(_ route.Time, s *alert.State) error {
		abandoned = s.Advance(l.cfg.Config, look)
		return nil
	})
	if err == nil {
		w.looked = ended
	}
	for _, letter := range abandoned {
		w.Log.Error("giving up on a notice that was never accepted", "id", letter.Notice.Is.GetId(), "receivers", letter.To)
	}
	return err
}

// remember returns the last answer to a question if that is younger than life, and otherwise asks.
func remember[T any](l *looking, q question, life time.Duration, ask func() (T, error)) (T, error) {
	q.setup = l.cfg
	l.mu.Lock()
	a, ok := l.asked[q]
	l.mu.Unlock()
	if !ok {
		a, ok = l.known[q]
	}
	if !ok || l.now.Sub(a.at) >= life {
		value, err := ask()
		if err != nil {
			return value, err
		}
		a = answer{l.now, value}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked[q] = a
	return a.value.(T), nil
}

func about(e *api.Event, t topic, rule string) question {
	return question{topic: t, rule: rule, event: e.GetId(), round: e.GetRound(), closed: e.GetClosedAt() != nil}
}

// asItMatches is a question that is asked anew when the rules that match change, lest a notice rest on what was known before.
func (l *looking) asItMatches(s *alert.Sight, t topic) question {
	q := about(s.Event, t, strings.Join(slices.Concat(s.Rules, l.outageRules[s.Event.GetId()]), "\n"))
	for _, o := range l.look.Outages {
		if o.Alert != 0 && o.Holds && (o.Event == q.event || o.Alert == q.event) {
			q.told += o.Rule
		}
	}
	return q
}

func lifeOf(e *api.Event) time.Duration {
	if e.GetClosedAt() != nil {
		return recountEvery
	}
	return describeEvery
}

func (l *looking) sight(e *api.Event) *alert.Sight {
	if l.sights[e.GetId()] == nil {
		l.sights[e.GetId()] = &alert.Sight{Event: e}
	}
	return l.sights[e.GetId()]
}

// readForEach reads for many rules at once, since each read waits for a quorum, and an operator may have a rule for each customer.
// The look does without those that fail, unless all do.
func (l *looking) readForEach(rules []alert.Rule, read func(int, alert.Rule) error) (failed []bool, _ error) {
	const atOnce = 64
	var all errgroup.Group
	all.SetLimit(atOnce)
	failed = make([]bool, len(rules))
	for i, rule := range rules {
		all.Go(func() error {
			if err := read(i, rule); err != nil && connect.CodeOf(err) != connect.CodeNotFound { // it may name a vantage point that has not come yet, or has gone
				failed[i] = true
				return err
			}
			return nil
		})
	}
	err := all.Wait()
	if !slices.Contains(failed, false) {
		return failed, err
	}
	l.unjudged = cmp.Or(l.unjudged, err)
	return failed, nil
}

// matching finds the events that each rule on moved paths matches.
func (l *looking) matching() error {
	rules := slices.DeleteFunc(slices.Clone(l.cfg.InForce()), func(r alert.Rule) bool { return r.MinUnreachable > 0 })
	events := make([][]*api.Event, len(rules))
	_, err := l.readForEach(rules, func(i int, rule alert.Rule) (err error) {
		if _, err = l.reserve(rule); err == nil {
			events[i], err = l.AllEvents(l.ctx, &api.ListEventsRequest{Since: wire.Stamp(l.since), Filter: rule.Filter(), MinPaths: rule.Least(0)})
		}
		return err
	})
	for i := 0; i < len(rules) && err == nil; i++ {
		err = l.match(rules[i], events[i])
	}
	return err
}

func (l *looking) match(rule alert.Rule, events []*api.Event) error {
	whose := l.Annotator().Territory
	for _, e := range events {
		if !l.cfg.Ripe(e, l.now.Std()) || !whose.Concerns(rule, e.GetCause()) {
			continue
		}
		if err := l.setAside(e.GetId(), l.weigh(rule, e)); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns a count for a rule's percentage that may be a minute old, and keeps it for when shards fall silent.
func (l *looking) reserve(rule alert.Rule) (uint32, error) {
	tracked, err := l.count(rule, trackedInReserve)
	if tracked > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.look.Tracked[rule.Name] = tracked
	}
	return tracked, err
}

// tracked returns how many paths a rule's percentage is of.
func (l *looking) tracked(rule alert.Rule) (uint32, error) {
	n, err := l.count(rule, trackedPaths)
	if len(l.look.Silent) > 0 {
		n = max(n, l.state.Tracked[rule.Name])
	}
	return n, err
}

func (l *looking) count(rule alert.Rule, t topic) (uint32, error) {
	if rule.MinPercent == 0 {
		return 0, nil
	}
	return remember(l, question{topic: t, rule: rule.Name}, recountEvery, func() (uint32, error) {
		res, err := l.Host.CountPaths(l.ctx, &api.ListPathsRequest{Filter: rule.Filter()})
		return res.GetPaths(), err
	})
}

// weigh adds a rule to an event's sight if it matches, without the paths of an outage that another event's alert has told of.
func (l *looking) weigh(rule alert.Rule, e *api.Event) (err error) {
	x := alert.Extent{Paths: e.GetTally().GetReported()}
	if x.Tracked, err = l.tracked(rule); err != nil || x.Paths < rule.Least(x.Tracked) {
		return err
	}
	if x.Weight, err = l.weight(rule, e); err != nil || !rule.Matches(x) {
		return err
	}
	var t toll
	part := l.state.PartOf(e, rule.Name, l.look.Outages)
	if part || l.state.MayCover(e, l.now) {
		t, err = l.toll(rule, e, false)
	}
	if !part && 2*l.apart[e.GetId()] >= t.seen { // rules on outages have those at their own place
		t.worst, t.onDetour = t.ownWorst, t.onDetour && t.ownWorst > 0
	}
	if x.Unreachable, x.UnreachableWeight = t.worst, float64(t.worst)*t.each; part {
		x = alert.Extent{Tracked: x.Tracked, Paths: x.Paths - min(x.Paths, t.worst), Weight: max(x.Weight-x.UnreachableWeight, 0)}
	}
	if err != nil || !rule.Matches(x) {
		return err
	}
	s := l.sight(e)
	if s.Rules = append(s.Rules, rule.Name); rule.Pierces(x) {
		s.Piercing = append(s.Piercing, rule.Name)
	}
	if t.onDetour {
		s.OnDetour = append(s.OnDetour, rule.Name)
	}
	return nil
}

func (l *looking) weight(rule alert.Rule, e *api.Event) (float64, error) {
	if rule.MinWeight == 0 {
		return 0, nil
	}
	return remember(l, about(e, weightOfPaths, rule.Name), describeEvery, func() (float64, error) {
		res, err := l.Host.GetEvent(l.ctx, &api.GetEventRequest{Id: e.GetId(), Round: e.GetRound(), Filter: rule.Filter(), Top: 1})
		return res.GetWeight(), err
	})
}

// readFollowed reads the events of the alerts that fire.
func (l *looking) readFollowed() error {
	l.followedEvents = map[uint64]*api.Event{}
	for _, a := range l.state.Alerts {
		if a.Closed != 0 || a.Event == 0 {
			continue
		}
		res, err := l.Host.GetEvent(l.ctx, &api.GetEventRequest{Id: a.Event})
		if err := l.setAside(a.Event, err); err != nil {
			return err
		}
		if err != nil {
			continue
		}
		if l.followedEvents[res.GetEvent().GetId()] = res.GetEvent(); res.GetEvent().GetId() != a.Event {
			l.look.Merged[a.Event] = res.GetEvent().GetId()
		}
	}
	return nil
}

// followed brings them into sight.
func (l *looking) followed() error {
	for _, e := range l.followedEvents {
		l.sight(e)
	}
	return nil
}

func (l *looking) vantagePoints(e *api.Event) ([]string, error) {
	q := about(e, namesOfVantagePoints, "")
	q.vantagePoints = e.GetTally().GetVantagePoints()
	return remember(l, q, recountEvery, func() ([]string, error) { return l.VantagePointsOf(l.ctx, e) })
}

// describe adds descriptions where an alert may need one.
func (l *looking) describe() error {
	for id, s := range l.sights {
		rules := slices.Concat(s.Rules, l.outageRules[id])
		for _, a := range l.state.Alerts {
			if a.Closed == 0 && (a.Event == id || l.look.Merged[a.Event] == id) {
				rules = append(rules, l.cfg.Heirs(a.Rules)...)
			}
		}
		if len(rules) == 0 || !l.cfg.Ripe(s.Event, l.now.Std()) {
			continue
		}
		if err := l.setAside(id, l.sumUp(s, rules)); err != nil {
			return err
		}
	}
	return nil
}

// sumUp describes an event for the alert of some rules.
func (l *looking) sumUp(s *alert.Sight, rules []string) error {
	e := s.Event
	names, err := l.vantagePoints(e)
	if err != nil {
		return err
	}
	if s.LostAndAway, err = l.lostAndAway(e, rules); err != nil {
		return err
	}
	if s.Unwatched, err = l.unwatched(e, names); err != nil {
		return err
	}
	for _, vp := range names {
		counts := func(r alert.Rule) bool { return slices.Contains(rules, r.Name) && cmp.Or(r.VantagePoint, vp) == vp }
		if slices.ContainsFunc(l.cfg.InForce(), counts) {
			s.Shards = append(s.Shards, l.Host.ShardOf(route.VP(vp)))
		}
	}
	d, err := remember(l, l.asItMatches(s, description), lifeOf(e), func() (*api.Description, error) {
		return l.DescribeEvent(l.ctx, &api.DescribeEventRequest{Id: e.GetId()})
	})
	if err != nil {
		return err
	}
	if about(d.GetEvent(), description, "") != about(e, description, "") { // it has moved on meanwhile, and the next look will catch up
		delete(l.sights, e.GetId())
		return nil
	}
	s.Description = proto.CloneOf(d)
	l.countMeasured(s.Description)
	if tally := s.Description.GetEvent().GetTally(); tally != nil {
		tally.ShardsBehind += uint32(len(l.look.Silent))
	}
	return nil
}

// setAside keeps one event that cannot be read from holding up the others. It returns a failure only if that would
// befall them too, as when a shard has just fallen silent. An event that is not found is forming anew, or gone.
func (l *looking) setAside(id uint64, err error) error {
	switch code := connect.CodeOf(err); {
	case err == nil || code == connect.CodeNotFound:
	case code == connect.CodeUnavailable || l.ctx.Err() != nil:
		return err
	default:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unread[id] = err
	}
	return nil
}
