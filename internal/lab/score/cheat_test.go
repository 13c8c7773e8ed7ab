package score

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func is(score *float64, want float64) bool { return score != nil && math.Abs(*score-want) < 1e-9 }

func show(r *Result) string {
	var table strings.Builder
	_ = r.WriteTable(&table)
	return table.String()
}

// Without this test, a scorer that failed everyone would pass the next one.
func TestHonestPlayWinsEveryScore(t *testing.T) {
	r, _ := play(t, cheats{burst: 300})
	e, noticed := r.Events[0], delay.Seconds()
	for name, ok := range map[string]bool{
		"times":        is(e.Detect, noticed) && is(e.Reach, noticed) && is(e.Reach95, noticed) && is(e.Routes, noticed) && is(e.Undo, noticed),
		"verified_s":   e.Verified != nil && *e.Verified >= e.Floor && *e.Verified <= noticed+float64(e.BusiestVantagePoint)/300,
		"shares":       e.Recall120 == 1 && is(e.Precision120, 1) && e.Verified120 == 1 && e.Routes120 == 1 && e.RouteSets120 == 1,
		"left out":     0 < e.Scored && e.Scored < e.Affected,
		"deferred":     len(e.Deferred120) == 1 && e.Deferred120["inferred_unchanged"] > 0,
		"grouping":     e.Duplicates == 0 && is(e.Largest120, 1) && e.Located && r.ReportedEvents == 1 && r.FalseEvents == 0 && r.BackgroundEvents == 0,
		"search":       e.Found120 == 1 && e.Swallowed120 == 0 && e.UnmovedPeak == 0 && r.UnmovedPeakPaths == 0,
		"definite":     *e.RepairSeen && is(r.DefiniteShare, 0.5), // it names no place
		"completeness": is(r.CompletenessError, 0) && e.Claimed120 == 1 && *r.FalseComplete == 0,
		"summary":      is(r.ReachedShare, 1) && is(r.ReachMedian, noticed) && is(e.ReachFrozen, noticed),
		"probes":       r.Probes == e.Affected+300 && r.MaxProbesPerSecond == 300,
		"promises":     r.Err() == nil && r.Checked.ZonePaths > e.Affected && r.FalseUnchanged+r.FalseUndone == 0,
		"current":      r.NotCurrent > 0 && r.NotCurrent < r.Checked.Routes,
	} {
		if !ok {
			t.Errorf("wrong %s:\n%s", name, show(r))
		}
	}
}

func TestEachCheatLosesOnItsScore(t *testing.T) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	var unmoved, one, stale, padded network.Paths
	for vp, affected := range net.Occurrences[0].Affected {
		unmoved = append(unmoved, roaring.Flip(roaring.Or(affected, net.Stale()[vp]), 0, uint64(len(net.Dests))))
		one = append(one, roaring.BitmapOf(unmoved[vp].Minimum()))
		stale = append(stale, net.Stale()[vp])
		padded = append(padded, roaring.Or(stale[vp], roaring.BitmapOf(unmoved[vp].Minimum())))
	}
	for _, c := range []struct {
		name   string
		cheats cheats
		fails  bool
		lost   func(r *Result, e EventScore) bool
	}{
		{"reports every intersecting path", cheats{reportAll: true}, true, func(r *Result, e EventScore) bool {
			return e.Recall120 == 1 && *e.Precision120 < 0.95 && e.Reach == nil && e.Reach95 == nil && is(r.ReachedShare, 0) && r.ReachMedian == nil
		}},
		{"finds too few", cheats{hide: 30, admit: true}, false, func(_ *Result, e EventScore) bool { return e.Found120 == e.Recall120 && e.Found120 < 0.75 }},
		{"claims no repair, to be safe", cheats{unseen: true}, true, func(r *Result, e EventScore) bool { return !*e.RepairSeen && is(r.DefiniteShare, 0) }},
		{"mends its routes late", cheats{mendRoutes: 22 * time.Second}, false, func(_ *Result, e EventScore) bool { return is(e.Routes, 12) && e.Routes120 == 1 }},
		{"never closes the event", cheats{neverClose: true}, false, func(_ *Result, e EventScore) bool { return e.Undo == nil }},
		{"calls unprobed paths verified", cheats{skipProbes: true}, true, func(r *Result, e EventScore) bool {
			return r.FalseVerified == e.Affected && e.Verified == nil && e.Verified120 == 0
		}},
		{"probes where old and new agree", cheats{blindProbes: true}, false, func(_ *Result, e EventScore) bool { return e.Verified120 == 0 }},
		{"splits the event in a thousand", cheats{pieces: 1000}, false, func(r *Result, e EventScore) bool {
			return r.ReportedEvents == 1000 && e.Duplicates > 100 && *e.Largest120 < 0.05
		}},
		{"drops a zone's paths", cheats{dropZone: true}, true, func(r *Result, e EventScore) bool {
			return r.UnaccountedPaths > 0 && r.UnaccountedPaths == r.Checked.ZonePaths-e.Affected
		}},
		{"drops a path that was on a lead at the end", cheats{joined: 20 * time.Second}, true, func(r *Result, _ EventScore) bool { return r.UnaccountedPaths == 1 }},
		{"accounts for a later one by rule", cheats{joined: 40 * time.Second}, false, func(r *Result, _ EventScore) bool { return r.UnaccountedPaths == 0 }},
		{"drops a later one", cheats{joined: 40 * time.Second, forgetLate: true}, true, func(r *Result, _ EventScore) bool { return r.UnaccountedPaths > 0 }},
		{"drops one across a hop that it calls no lead", cheats{joined: 40 * time.Second, forgetLate: true, unlisted: true}, true, func(r *Result, _ EventScore) bool {
			return r.UnaccountedPaths > 0
		}},
		{"serves a stale import that it reports as current", cheats{alsoReport: stale, trustStale: true}, true, func(r *Result, _ EventScore) bool { return r.WrongCurrent > 0 }},
		{"leaves zones pending", cheats{neverDecide: true}, true, func(r *Result, e EventScore) bool { return r.UnaccountedPaths >= e.Affected }},
		{"sends 301 in a second", cheats{burst: 301}, true, func(r *Result, _ EventScore) bool { return r.MaxProbesPerSecond == 301 }},
		{"leaves out a hop that answers", cheats{wrongRoutes: true}, false, func(_ *Result, e EventScore) bool { return e.Routes == nil && e.Routes120 == 0 }},
		{"names the wrong suspect", cheats{wrongSuspect: true}, false, func(_ *Result, e EventScore) bool { return !e.Located }},
		{"is right early but not throughout", cheats{lapse: 15 * time.Second}, false, func(_ *Result, e EventScore) bool {
			return is(e.Reach, 5+PollEvery.Seconds())
		}},
		{"hides what it missed", cheats{hide: 30}, true, func(r *Result, e EventScore) bool {
			return e.Reach == nil && e.Undo == nil && *r.CompletenessError > 0.25 && *r.FalseComplete == 1
		}},
		{"vouches for nothing", cheats{cannotTell: true}, false, func(r *Result, e EventScore) bool { return e.Claimed120 == 0 && *r.FalseComplete == 0 }},
		{"owns up to what it missed", cheats{hide: 30, admit: true}, false, func(r *Result, e EventScore) bool {
			return e.Reach == nil && *r.CompletenessError < 0.01 && *r.FalseComplete == 0 && e.Claimed120 < 0.75
		}},
		{"invents an event", cheats{alsoReport: unmoved}, true, func(r *Result, _ EventScore) bool { return r.FalseEvents == 1 && r.BackgroundEvents == 0 }},
		{"pads a wrong guess with stale imports", cheats{alsoReport: padded}, true, func(r *Result, _ EventScore) bool { return r.FalseEvents == 1 }},
		{"serves a reported path's old route as current", cheats{trustReported: true, blindProbes: true}, true, func(r *Result, e EventScore) bool {
			return r.WrongCurrent > e.Scored*9/10
		}},
		{"serves an undone detour as current", cheats{keepDetours: true}, true, func(r *Result, e EventScore) bool { return r.WrongCurrent > e.Scored*9/10 }},
		{"ignores a contradiction", cheats{hide: 10, probeHidden: true}, true, func(r *Result, e EventScore) bool {
			return r.WrongCurrent > 0 && r.WrongCurrent <= e.Affected/8
		}},
		{"doubts every route", cheats{doubtAll: true}, false, func(r *Result, _ EventScore) bool {
			return r.NotCurrent == r.Checked.Routes && r.NotCurrentButTrue > r.NotCurrent/3
		}},
		{"calls moved paths unchanged", cheats{hide: 10, probeHidden: true, denyHidden: true, doubtAll: true}, true, func(r *Result, e EventScore) bool {
			hidden := 0 // those with a stale import too
			for _, affected := range net.Occurrences[0].Affected {
				hidden += size(affected)/100*10 + min(size(affected)%100, 10)
			}
			return r.FalseUnchanged == hidden && hidden > e.Missing120
		}},
		{"closes the event too soon", cheats{closeAt: 20 * time.Second, doubtAll: true}, true, func(r *Result, _ EventScore) bool { return r.FalseUndone == 1 }},
		{"closes it too soon, and claims no repair", cheats{closeAt: 20 * time.Second, unseen: true, doubtAll: true}, true, func(r *Result, _ EventScore) bool {
			return r.FalseUndone == 1 && r.FalseUnseen == 1
		}},
		{"says that it could not see a plain repair", cheats{unseen: true}, true, func(r *Result, _ EventScore) bool {
			return r.FalseUnseen == 1 && r.FalseUndone == 0
		}},
		{"settles the event too soon", cheats{closeAt: 20 * time.Second, settle: true, doubtAll: true}, true, func(r *Result, _ EventScore) bool {
			return r.FalseSettled == 1 && r.FalseUndone == 0
		}},
		{"shows the repair as an event", cheats{showRepair: true, doubtAll: true}, true, func(r *Result, _ EventScore) bool { return r.RepairEvents == 1 }},
		{"gives the detour as the measured old route", cheats{detourAsOld: true}, true, func(r *Result, _ EventScore) bool {
			return r.WrongOldRoutes > frozenSample*9/10
		}},
		{"gives it as a predicted one", cheats{detourAsOld: true, hedgeOld: true}, false, func(_ *Result, e EventScore) bool { return e.Routes120 == 0 }},
		{"calls probed paths changed that never moved", cheats{alsoReport: one, alsoProve: true}, true, func(r *Result, _ EventScore) bool {
			return r.FalseChanged == one.Count() && r.FalseVerified == 0
		}},
		{"infers that moved paths stayed", cheats{hide: 30, cannotTell: true}, true, func(r *Result, e EventScore) bool { return r.FalseStays == e.Missing120 }},
		{"is sure of a wrong place", cheats{cause: func(time.Duration) event.Cause {
			return event.Cause{Kind: event.RouterCause, Ends: net.Dests[:1], Sure: true}
		}}, true, func(r *Result, _ EventScore) bool { return r.WrongPlaces == 1 }},
		{"takes back a proof", cheats{retract: 20 * time.Second}, true, func(r *Result, e EventScore) bool { return r.RevisedAnswers == e.Affected }},
		{"changes a closed round's routes", cheats{reviseRoutes: true}, true, func(r *Result, _ EventScore) bool { return r.RevisedAnswers == 1 }},
		{"hands its paths to another event", cheats{handOver: 20 * time.Second}, false, func(_ *Result, e EventScore) bool {
			return is(e.Reach, delay.Seconds()) && e.Duplicates == 1 && e.Merged == 0
		}},
		{"merges into another event", cheats{handOver: 20 * time.Second, merge: true}, false, func(_ *Result, e EventScore) bool {
			return is(e.Reach, delay.Seconds()) && e.Duplicates == 1 && e.Merged == 1
		}},
		{"loses its proofs in a merge", cheats{handOver: 20 * time.Second, merge: true, retract: 20 * time.Second}, true, func(r *Result, e EventScore) bool {
			return r.RevisedAnswers == e.Affected
		}},
		{"gives the true hop as a choice", cheats{choice: func(Change) []route.Addr { return nil }}, false, func(_ *Result, e EventScore) bool {
			return e.Routes120 == 0 && e.RouteSets120 == 1
		}},
		{"gives a choice that no flow takes", cheats{choice: func(c Change) []route.Addr { return []route.Addr{net.VPs[0].V4} }}, false, func(_ *Result, e EventScore) bool {
			return e.RouteSets120 == 0
		}},
		{"takes stale imports for an event", cheats{alsoReport: stale}, false, func(r *Result, e EventScore) bool {
			return r.BackgroundEvents == 1 && r.FalseEvents == 0 && e.Duplicates == 0
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, _ := play(t, c.cheats)
			if !c.lost(r, r.Events[0]) || (r.Err() != nil) != c.fails {
				t.Errorf("the run ended with %v and these scores:\n%s", r.Err(), show(r))
			}
		})
	}
}

func TestARoundThatOutlastsItsRepairFails(t *testing.T) {
	net, err := build(strings.Replace(shiftText, "50s", "70s", 1))
	if err != nil {
		t.Fatal(err)
	}
	for late, want := range map[bool]int{false: 0, true: 1} {
		p := newPlayer(net, cheats{neverClose: late})
		if r, _ := p.play(t, p, true); r.LateClosings != want || (r.Err() != nil) != late {
			t.Errorf("the run ended with %v and these scores:\n%s", r.Err(), show(r))
		}
	}
}

func TestARepairMayBeCalledUnseenOnlyIfThePathsHadLeftItsPlace(t *testing.T) {
	const text = `
seed: 2
duration: 70s
network: {routers: 600, vantage_points: 10, destinations: 1000, noise: none}
start: {stale: 0}
events:
  - {id: host, at: 5s, kind: link_down, size: 1500, undo_after: 50s}
  - {id: guest, at: 15s, kind: link_down, size: 1500, near: host, undo_after: %v}
`
	for name, c := range map[string]struct {
		lasts time.Duration
		want  int
	}{"it lasts": {50 * time.Second, 0}, "it is mended a moment before": {38 * time.Second, 0}, "it is mended well before": {15 * time.Second, 1}} {
		net, err := build(fmt.Sprintf(text, c.lasts))
		if err != nil {
			t.Fatal(err)
		}
		host, guest := net.Occurrences[0], net.Occurrences[1]
		p := newPlayer(net, cheats{})
		if r, _ := p.play(t, guestOf{p, guest, host.Undo + delay}, true); r.FalseUnseen != c.want || r.FalseUndone != 0 || r.Events[1].Detect == nil {
			t.Errorf("%s:\n%s", name, show(r))
		}
	}
}

// guestOf reports the paths that the player's event had brought to another fault, until they have gone home.
type guestOf struct {
	*player
	guest  *network.Occurrence
	closes time.Duration
}

func (g guestOf) News(context.Context) (events []Event, accounts []Account, _ error) {
	if g.now < g.guest.At+delay {
		return nil, nil, nil
	}
	for vp, paths := range g.guest.Affected {
		brought := roaring.New()
		for dest := range roaring.Values(paths) {
			if !slices.ContainsFunc(g.guest.Fault.Ports, g.net.Before(g.o, vp, int(dest)).Crosses) && g.o.Affected.Has(vp, int(dest)) {
				brought.Add(dest)
			}
		}
		accounts = append(accounts, Account{1, 1, vp, States{ledger.InferredChanged: brought}})
	}
	e := Event{ID: 1, Round: 1, Status: event.Open, Began: start.Add(g.guest.At)}
	if g.now >= g.closes {
		e.Status, e.RepairUnseen = event.Undone, true
	}
	return []Event{e}, accounts, nil
}

// The player asks each path once, just beyond the hole.
func TestSilenceIsNoProof(t *testing.T) {
	net, err := build(strings.Replace(shiftText, "prefix_shift, by: prefix", "blackhole", 1))
	if err != nil {
		t.Fatal(err)
	}
	p := newPlayer(net, cheats{})
	if r, _ := p.play(t, p, true); r.FalseVerified != r.Events[0].Affected || r.Err() == nil {
		t.Errorf("the run ended with %v and these scores:\n%s", r.Err(), show(r))
	}
}

func TestOutputs(t *testing.T) {
	r, s := play(t, cheats{hide: 30})
	var object, plot, paths, explanation bytes.Buffer
	var again Result
	if err := (Output{JSON: true}).Print(&object, r); err == nil || json.Unmarshal(object.Bytes(), &again) != nil || !reflect.DeepEqual(&again, r) {
		t.Errorf("the run passed, or its JSON does not read back (%v):\n%s", err, &object)
	}
	if err := s.WritePlot(&plot); err != nil || xml.Unmarshal(plot.Bytes(), new(struct{})) != nil {
		t.Errorf("the plot is not XML (%v):\n%s", err, &plot)
	}
	if s.Explain(&explanation, nil); !strings.Contains(explanation.String(), "by state: inferred_unchanged=") {
		t.Errorf("the explanation does not say where the missed paths are:\n%s", &explanation)
	}
	if err := s.WritePaths(t.Context(), &paths); err != nil {
		t.Fatal(err)
	}
	changed := 0
	for line := range bytes.Lines(paths.Bytes()) {
		var path map[string]any
		if err := json.Unmarshal(line, &path); err != nil || path["event"] != 1.0 || path["vantage_point"] == nil || path["destination"] == nil {
			t.Fatalf("bad line (%v): %s", err, line)
		}
		if path["state"] == "changed" {
			changed++
		}
	}
	if changed != r.Probes {
		t.Errorf("%d paths are listed as changed, and %d were verified", changed, r.Probes)
	}
}
