package alert

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	open    = api.EventStatus_EVENT_STATUS_OPEN
	undone  = api.EventStatus_EVENT_STATUS_UNDONE
	settled = api.EventStatus_EVENT_STATUS_SETTLED
	start   = route.Time(1_800_000_000_000)
)

// world plays events to a State that is stored and read back after each look, as if every look had a new leader.
type world struct {
	t      interface{ Fatalf(string, ...any) }
	cfg    Config
	now    route.Time
	stored []byte
	writes int
	events []*api.Event
	broken map[uint64]uint32
	// leaderless stops the looks.
	leaderless bool
}

func newWorld(t interface{ Fatalf(string, ...any) }) *world {
	w := &world{t: t, now: start, broken: map[uint64]uint32{}, cfg: Config{Receivers: []Receiver{{Name: "pager", Webhook: "x"}}}}
	w.run(time.Second)
	return w
}

func (w *world) state() *State {
	s, err := Decode(w.stored)
	if err != nil {
		w.t.Fatalf("%v", err)
	}
	return s
}

func (w *world) edit(f func(*State)) {
	s := w.state()
	f(s)
	if data, _ := s.Encode(); !bytes.Equal(data, w.stored) {
		w.stored = data
		w.writes++
	}
}

func (w *world) begin(paths uint32) *api.Event {
	e := &api.Event{
		Id: uint64(len(w.events) + 1), Suspects: []*api.Suspect{{Address: "192.0.2.1", Asn: 64500, Name: "core1 xe-0"}},
		Tally: &api.Tally{Reported: paths, VantagePoints: 2, States: map[string]uint32{"changed": paths / 2}},
	}
	w.events = append(w.events, e)
	w.again(e)
	return e
}

func (w *world) again(e *api.Event) {
	e.Status, e.Round, e.BeganAt, e.OpenedAt, e.ClosedAt = open, e.Round+1, wire.Stamp(w.now), wire.Stamp(w.now), nil
}

func (w *world) end(e *api.Event, status api.EventStatus) {
	e.Status, e.ClosedAt = status, wire.Stamp(w.now)
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		if w.now = w.now.Add(time.Second); !w.leaderless {
			w.edit(func(s *State) { s.Advance(w.cfg, w.look(s)) })
		}
	}
}

func (w *world) look(s *State) *Look {
	look := &Look{At: w.now, Merged: map[uint64]uint64{}}
	for _, e := range w.events {
		a := s.following(e.Id)
		if e.MergedInto != 0 {
			look.Merged[e.Id] = e.MergedInto
			continue
		} else if e.ClosedAt != nil && wire.Time(e.ClosedAt) < s.Since(w.now) && (a == nil || a.Closed != 0) {
			continue
		}
		sight := &Sight{Event: proto.CloneOf(e), Site: Site{VantagePoints: []string{"ams", "fra"}}}
		for _, suspect := range e.Suspects {
			addr, _ := route.ParseAddr(suspect.Address)
			sight.Places = append(sight.Places, Place{Addr: addr, AS: suspect.Asn})
		}
		if look.Events = append(look.Events, sight); !w.cfg.Ripe(e, w.now.Std()) {
			continue
		}
		sight.Description = &api.Description{
			AsOf: wire.Stamp(w.now), Event: sight.Event, Sampled: 2000, All: &api.Impact{Paths: e.Tally.Reported, Unreachable: w.broken[e.Id]},
			Origins: []*api.Impact{{Name: "AS64501", Paths: 7}}, Labels: []*api.Impact{{Name: "customer=a\nb", Paths: 5}},
		}
		for _, rule := range w.cfg.InForce() {
			x := Extent{Tracked: 100_000_000, Paths: e.Tally.Reported, Unreachable: w.broken[e.Id]}
			if rule.MinUnreachable > 0 {
				look.Outages = append(look.Outages, outageOf(s, w.cfg, rule, sight, x)...)
				continue
			}
			if rule.Matches(x) {
				sight.Rules = append(sight.Rules, rule.Name)
			}
			if rule.Pierces(x) {
				sight.Piercing = append(sight.Piercing, rule.Name)
			}
		}
	}
	return look
}

// expect checks a webhook's notices, each written as its kind and its alert's id.
func (w *world) expect(receiver string, want ...string) []*api.Notice {
	notices := w.state().Waiting(receiver)
	var got []string
	for _, n := range notices {
		got = append(got, fmt.Sprint(api.Name(n.Kind), " ", n.GetAlert().GetId()))
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("%s is told %q, want %q", receiver, got, want)
	}
	return notices
}

func TestAFailureAndItsRepairAreOneOpeningAndOneClosing(t *testing.T) {
	w := newWorld(t)
	e := w.begin(100_000)
	w.broken[e.Id] = 300
	w.run(3 * time.Minute)
	opened := w.expect("pager", "opened 1")[0]
	w.end(e, undone)
	w.run(DefaultHold - time.Second)
	w.expect("pager", "opened 1")
	w.run(3 * time.Hour)
	closed := w.expect("pager", "opened 1", "closed 1")[1]

	if want := "Event 1: about 300 of 100,000 paths unreachable, near 192.0.2.1 (core1 xe-0) AS64500"; opened.Summary != want {
		t.Errorf("the summary is %q, want %q", opened.Summary, want)
	}
	for _, want := range []string{"50,000 of 100,000 paths verified", "Origins: AS64501 (7)", `Labels: "customer=a\nb" (5)`} {
		if !strings.Contains(opened.Alert.Details, want) {
			t.Errorf("the details lack %q:\n%s", want, opened.Alert.Details)
		}
	}
	if !strings.Contains(closed.Summary, "was undone after 3m0s") || closed.Id == opened.Id || len(w.state().Alerts) != 0 {
		t.Errorf("it closed with %v, and %d alerts are still kept", closed, len(w.state().Alerts))
	}
}

func TestFlapsAreOneAlertWithACount(t *testing.T) {
	for _, c := range []struct {
		lull time.Duration
		want []string
	}{
		{20 * time.Second, []string{"opened 1", "closed 1"}},
		// The first lull outlasts the hold. After that the alert knows to wait.
		{10 * time.Minute, []string{"opened 1", "closed 1", "opened 1", "closed 1"}},
	} {
		w := newWorld(t)
		e := w.begin(100_000)
		for flap := 1; ; flap++ {
			w.run(5 * time.Second)
			if w.end(e, undone); flap == 10 {
				break
			}
			w.run(c.lull)
			w.again(e)
		}
		w.run(30 * time.Minute)
		if last := w.expect("pager", c.want...)[len(c.want)-1]; last.Alert.Occurrences != 10 || !strings.Contains(last.Summary, "10 times") {
			t.Errorf("lulls of %v: the closing says %q", c.lull, last.Summary)
		}
	}
}

// A link inside a tunnel is gone for some seconds before its round is shown.
func TestAFlapWhoseRoundsAreShownLateOpensTwoAlertsAtMost(t *testing.T) {
	w := newWorld(t)
	w.cfg.Hold, w.cfg.Wait = new(5*time.Second), new(time.Duration)
	e := w.begin(100_000)
	for range 5 {
		w.run(8 * time.Second)
		w.end(e, undone)
		w.run(12 * time.Second)
		w.again(e)
		e.BeganAt = wire.Stamp(w.now.Add(-8 * time.Second))
	}
	w.run(time.Minute)
	w.expect("pager", "opened 1", "closed 1", "opened 1")
}

func TestSmallEventsAreQuietAndCostNoWrites(t *testing.T) {
	w := newWorld(t)
	for range 10 {
		w.begin(400)
		w.run(time.Minute)
	}
	if w.expect("pager"); w.writes > 11 {
		t.Errorf("%d writes in 10 quiet minutes", w.writes)
	}
}

func TestUpdatesComeOnlyWithLargeChanges(t *testing.T) {
	w := newWorld(t)
	w.cfg.Rules = DefaultRules[:1] // a further rule is told at once
	e := w.begin(100_000)
	w.run(time.Minute)
	e.Tally.Reported = 190_000
	w.run(5 * time.Minute)
	w.expect("pager", "opened 1")
	e.Tally.Reported = 200_000
	w.run(time.Second)
	w.broken[e.Id] = 50_000
	w.run(updateEvery - time.Second)
	w.expect("pager", "opened 1", "updated 1")
	w.run(10 * time.Minute)
	w.end(e, settled)
	w.run(time.Second)
	w.expect("pager", "opened 1", "updated 1", "updated 1", "closed 1")
}

func TestAnEventThatCameAndWentWithoutALeaderIsTold(t *testing.T) {
	w := newWorld(t)
	w.leaderless = true
	e := w.begin(100_000)
	w.run(time.Minute)
	w.end(e, undone)
	w.run(2 * time.Hour)
	w.leaderless = false
	w.run(5 * time.Minute)
	w.expect("pager", "opened 1", "closed 1")
}

func TestEachReceiverHearsOfItsOwnRules(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = append(w.cfg.Receivers, Receiver{Name: "chat", Webhook: "y"})
	w.cfg.Rules = []Rule{{Name: "some", MinPaths: 10, Receivers: []string{"chat"}}, {Name: "many", MinPaths: 15}}
	e := w.begin(10)
	w.run(time.Minute)
	w.expect("pager")
	e.Tally.Reported = 15
	w.run(time.Minute)
	w.end(e, settled)
	w.run(time.Second)
	w.expect("pager", "opened 1", "closed 1")
	for _, n := range w.expect("chat", "opened 1", "updated 1", "closed 1") {
		w.edit(func(s *State) { s.Accepted("chat", n.Id) })
	}
	w.expect("chat")
	w.expect("pager", "opened 1", "closed 1")
	w.skip(KeepLetters)
	w.run(time.Minute)
	w.expect("pager", "opened 1", "closed 1")
}

func TestAWebhookHearsOfEachRuleThatTellsIt(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = append(w.cfg.Receivers, Receiver{Name: "chat", Webhook: "y"})
	w.cfg.Rules = []Rule{{Name: "large", MinPaths: 500}, {Name: "cut", MinUnreachable: 10, Receivers: []string{"pager"}}}
	e := w.begin(1000)
	w.run(DefaultWait)
	w.broken[e.Id] = 30
	w.run(time.Second)
	w.expect("pager", "opened 1", "updated 1")
	w.run(5 * time.Minute)
	w.expect("chat", "opened 1")
	if n := w.expect("pager", "opened 1", "updated 1")[1]; len(n.Alert.Rules) != 2 || !strings.Contains(n.Summary, "30 of 1,000 paths unreachable") {
		t.Errorf("the update names the rules %q, and says %q", n.Alert.Rules, n.Summary)
	}
}

func TestMerges(t *testing.T) {
	w := newWorld(t)
	small, first, second := w.begin(5), w.begin(100_000), w.begin(100_000)
	w.run(time.Minute)
	first.MergedInto, small.Tally.Reported = small.Id, 100_005
	w.run(time.Minute)
	w.expect("pager", "opened 2", "opened 3")
	second.MergedInto = small.Id
	w.run(time.Minute)
	w.end(small, settled)
	w.run(time.Minute)
	if n := w.expect("pager", "opened 2", "opened 3", "closed 3", "closed 2")[2]; !strings.Contains(n.Summary, "part of event 1") {
		t.Errorf("the merged alert closed with %q", n.Summary)
	}
}

func TestMuchWorseNewsDoesNotWaitItsTurn(t *testing.T) {
	w := newWorld(t)
	first, second := w.begin(100_000), w.begin(200_000)
	w.run(DefaultWait)
	second.MergedInto, first.Tally.Reported = first.Id, 300_000
	w.run(time.Second)
	w.expect("pager", "opened 1", "opened 2", "closed 2", "updated 1")
	first.Tally.Reported = 3_100_000
	w.run(time.Second)
	w.expect("pager", "opened 1", "opened 2", "closed 2", "updated 1", "updated 1")
}

func (w *world) plan(window *api.Window, length time.Duration) (err error) {
	w.edit(func(s *State) {
		err = s.SetWindow(w.now, &api.SetWindowRequest{Window: window, Length: durationpb.New(length)})
	})
	return err
}

func TestWindowsCoverWhatTheyName(t *testing.T) {
	for _, c := range []struct {
		window  *api.Window
		covered bool
	}{
		{&api.Window{Hops: []string{"::ffff:192.0.2.1"}}, true},
		{&api.Window{Hops: []string{"192.0.2.0/30"}}, true},
		{&api.Window{Hops: []string{"192.0.2.2"}}, false},
		{&api.Window{Asns: []uint32{64500}}, true},
		{&api.Window{Asns: []uint32{64501}}, false},
		{&api.Window{VantagePoints: []string{"fra", "ams", "lon"}}, true},
		{&api.Window{VantagePoints: []string{"fra"}}, false},
		{&api.Window{Asns: []uint32{64500}, Start: wire.Stamp(start.Add(time.Minute))}, false},
	} {
		w := newWorld(t)
		c.window.Name = "work"
		if err := w.plan(c.window, time.Hour); err != nil {
			t.Fatal(err)
		}
		e := w.begin(100_000)
		w.run(5 * time.Minute)
		if s := w.state(); (s.Covering(e) == "work") != c.covered || (len(s.Outbox) == 0) != c.covered {
			t.Errorf("%v: the event is tagged %q, with %d notices", c.window, s.Covering(e), len(s.Outbox))
		}
	}
}

func TestAWindowEndsOnceAndCoversNoLaterRound(t *testing.T) {
	w := newWorld(t)
	if err := w.plan(&api.Window{Name: "work", Asns: []uint32{64500}}, time.Minute); err != nil {
		t.Fatal(err)
	}
	e := w.begin(100_000)
	conclude := func(s *State) { s.Conclude(w.cfg, "work", &api.Aftermath{At: wire.Stamp(w.now), Paths: 3}) }
	w.run(time.Minute)
	w.edit(conclude)
	w.expect("pager")
	w.end(e, undone)
	w.run(sealAfter)
	w.edit(conclude)
	w.edit(conclude)
	w.run(time.Minute)
	w.again(e)
	w.run(time.Minute)
	if n := w.expect("pager", "window_ended 0", "opened 1")[0]; n.Summary != `Maintenance "work" has ended after 1 event: 3 paths not known to be back` {
		t.Error(n.Summary)
	}
	for name, err := range map[string]error{
		"has ended":     w.plan(&api.Window{Name: "work", Asns: []uint32{1}}, time.Hour),
		"must name":     w.plan(&api.Window{Name: "all"}, time.Hour),
		"within 31":     w.plan(&api.Window{Name: "long", Asns: []uint32{1}}, 32*24*time.Hour),
		"in the future": w.plan(&api.Window{Name: "past", Asns: []uint32{1}}, -time.Hour),
		"printable":     w.plan(&api.Window{Name: "a\nb", Asns: []uint32{1}}, time.Hour),
	} {
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want an error that says %q", err, name)
		}
	}
}

// Whatever events do, and however leaders come, go and lag, each alert reads: opened, any updates, closed.
func TestNoticesAlternate(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		var late *Look
		pick := func(t *rapid.T) *api.Event {
			if len(w.events) == 0 {
				w.begin(100_000)
			}
			return rapid.SampledFrom(w.events).Draw(t, "event")
		}
		t.Repeat(map[string]func(*rapid.T){
			"begin":    func(*rapid.T) { w.begin(100_000) },
			"grow":     func(t *rapid.T) { pick(t).Tally.Reported += 150_000 },
			"wait":     func(t *rapid.T) { w.run(time.Duration(rapid.IntRange(1, 150).Draw(t, "s")) * time.Second) },
			"election": func(*rapid.T) { w.leaderless = !w.leaderless },
			"pause":    func(*rapid.T) { late = w.look(w.state()) },
			"resume": func(*rapid.T) {
				if late != nil {
					w.edit(func(s *State) { s.Advance(w.cfg, late) })
				}
			},
			"flip": func(t *rapid.T) {
				if e := pick(t); e.Status == open {
					w.end(e, undone)
				} else {
					w.again(e)
				}
				w.run(time.Second)
			},
		})
		for _, e := range w.events {
			w.end(e, settled)
		}
		w.leaderless = false
		w.run(2 * time.Second)
		stories, ids := map[uint64]string{}, map[string]bool{}
		for _, n := range w.state().Waiting("pager") {
			if stories[n.Alert.Id] += api.Name(n.Kind)[:1]; ids[n.Id] {
				t.Fatalf("two notices have the id %s", n.Id)
			}
			ids[n.Id] = true
		}
		for _, e := range w.events {
			if !wellTold.MatchString(stories[e.Id]) {
				t.Fatalf("event %d was told as %q", e.Id, stories[e.Id])
			}
		}
	})
}

var wellTold = regexp.MustCompile(`^(ou*c)+$`)

func TestARoundAtAnotherPlaceIsToldOnce(t *testing.T) {
	link := func(near, far string) *api.Cause {
		return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: true, Ends: []*api.Suspect{{Address: near}, {Address: far}}}
	}
	w := newWorld(t)
	e := w.begin(100_000)
	first, second := link("192.0.2.1", "192.0.2.2"), link("192.0.2.7", "192.0.2.1")
	e.Cause = first
	for _, cause := range []*api.Cause{first, second, first, second} {
		w.run(20 * time.Second)
		w.end(e, undone)
		w.run(10 * time.Second)
		w.again(e)
		e.Cause = cause
	}
	w.run(20 * time.Second)
	if n := w.expect("pager", "opened 1", "updated 1")[1]; !strings.Contains(n.GetSummary(), "192.0.2.7") {
		t.Errorf("the update says %q", n.GetSummary())
	}
}

// outageOf has an event's unreachable paths cut off while it is open.
func outageOf(s *State, cfg Config, rule Rule, sight *Sight, x Extent) []*Outage {
	e := sight.Event
	o := &Outage{Rule: rule.Name, Event: e.GetId(), Ended: wire.Time(e.GetClosedAt()), Holds: e.GetClosedAt() == nil && rule.Matches(x)}
	if o.Holds {
		o.Cuts = outage.Cuts{{Path: cutoff.Path{Spell: cutoff.Spell{Event: e.GetId()}, Paths: x.Unreachable}, Sure: float64(x.Unreachable)}}
	}
	for _, a := range s.Claimants(cfg, rule.Name) {
		if a.Event == e.GetId() {
			o.Alert = a.ID
		}
	}
	if o.Alert == 0 && (!o.Holds || s.ExcusesOutage(sight, wire.Time(sight.Description.GetAsOf()))) {
		return nil
	}
	return []*Outage{o}
}
