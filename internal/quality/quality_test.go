package quality_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/catalog"
)

type (
	delays = map[byte]time.Duration
	shares = map[byte]float64
)

const ms = time.Millisecond

func TestASlowAndLossyLinkIsBlamedAloneUntilItRecovers(t *testing.T) {
	for _, letter := range []byte("amnpqs") {
		t.Run(string(letter), func(t *testing.T) {
			w := newWorld(t)
			w.delay, w.loss = delays{letter: 118 * ms}, shares{letter: 0.17}
			w.run(1).expect(string(letter))
			f := w.link(letter)
			w.near("the added delay", f.Added, 118, 2)
			w.near("the loss", f.Loss, 0.18, 0.03)
			if f.Verdicts != [...]quality.Verdict{quality.Here, quality.Here} || !f.Sure {
				t.Errorf("its figures are %+v", f)
			}
			if before := w.link('b'); before.Worst() != quality.Usual || before.Added > 2 || before.Loss > 0.03 {
				t.Errorf("a link that is not behind it has %+v", before)
			}
			w.delay, w.loss = nil, nil
			w.run(1).expect(string(letter))
			w.run(1).expect("")
		})
	}
}

func TestTwoLinksAreToldApartAndEachLabelHasItsOwnFigures(t *testing.T) {
	w := newWorld(t)
	w.loss, w.checks = shares{'p': 0.6, 'u': 0.12}, 15_000
	w.run(1).expect("pu")
	if len(w.sheet.Labels) != len(ways) {
		t.Fatalf("the labels are %+v", w.sheet.Labels)
	}
	for _, f := range w.sheet.Labels {
		way := strings.TrimPrefix(f.Label, "way=")
		w.near("the loss of "+way, f.Loss, map[string]float32{"mnpq": 0.6, "mnpr": 0.6, "mst": 0.01, "msu": 0.13}[way], 0.05)
		w.near("the round trip of "+way, f.RTT, float32(2*len(way)+6), 0.5)
	}
}

func TestALabelHasOneRowForAllItsSpellings(t *testing.T) {
	w, respelt := newWorld(t), &catalog.Entry{}
	for i := range dests {
		respelt.Labels = append(respelt.Labels, catalog.Labelled{Dest: dest(i), Labels: map[string]string{"way": []string{"west", "WEST"}[i%2]}})
	}
	var usual float32
	for _, f := range w.sheet.Labels {
		usual += float32(f.Probes)
	}
	w.catalog.Do(respelt)
	if w.run(1); len(w.sheet.Labels) != 1 || w.sheet.Labels[0].Label != "way=WEST" {
		t.Fatalf("the labels are %+v", w.sheet.Labels)
	}
	w.near("the number of probes", float32(w.sheet.Labels[0].Probes), usual, usual/10)
}

func TestABatchThatComesTwiceCountsOnce(t *testing.T) {
	w := newWorld(t)
	w.near("the number of probes", float32(w.link('a').Probes), float32(w.checks), 50)
}

func TestLossThatNoMinuteProvesAddsUp(t *testing.T) {
	w := newWorld(t)
	w.loss, w.checks = shares{'s': 0.1}, 150
	w.run(1).expect("")
	w.run(4).expect("s")
}

func TestHowRoutersAnswerIsNoDegradation(t *testing.T) {
	w := newWorld(t)
	w.late, w.rationed = delays{'n': 80 * ms, 'q': 80 * ms}, shares{'m': 0.9, 'n': 0.5, 'p': 0.5, 'q': 0.5, 'r': 0.5}
	w.run(3).expect("")
	w.near("the loss past a router that rations", w.link('n').Loss, 0.01, 0.01)
}

// The counts are about those of a minute at full size, in which no one vantage point asked the router often.
func TestARouterThatManyAskAndThatRationsMildlyIsNoLoss(t *testing.T) {
	lost := func(bad, of uint32) quality.Tally {
		return quality.Tally{Counts: [...]quality.Count{quality.Loss: {Of: of, Bad: bad}}, Replies: of - bad}
	}
	r := &quality.Report{Whole: true, All: lost(131_102, 2_810_824), Links: []quality.Crossing{
		{Link: quality.Link{Hop: routetest.Hop('m')}, Beyond: lost(78, 784)},
		{Link: quality.Link{Hop: routetest.Hop('n')}, At: lost(49, 199), Beyond: lost(29, 582)},
	}}
	for i := range 78 {
		r.Witnesses = append(r.Witnesses, quality.Witness{Links: []uint32{0, 1}, Bad: [...]uint32{quality.Loss: 1}, AtLast: i < 49})
	}
	w := &world{t: t}
	for m := range quality.Minute(3) {
		w.state.Advance(m+1, []*quality.Report{r})
	}
	w.expect("")
}

func TestARouteThatHasChangedUnseenIsNoDegradation(t *testing.T) {
	w := newWorld(t)
	w.detour, w.delay = map[byte]byte{'n': 'x'}, delays{'n': 40 * ms}
	w.run(2).expect("")
}

func TestSilentRoutersOnAnotherBranchAreNoLoss(t *testing.T) {
	w := newWorld(t)
	w.sprayed = shares{'s': 0.2}
	w.run(5).expect("")
	w.loss = shares{'s': 0.15}
	w.run(2).expect("s")
}

func TestASlowLastLinkIsNotBlamedOnTheOneBefore(t *testing.T) {
	w := newWorld(t)
	w.delay = delays{'.': 40 * ms}
	w.run(1).expect("qrtu")
	for _, d := range w.state.Degradations {
		if !d.Figures.Link.Onward {
			t.Errorf("the link into %v is blamed", d.Figures.Link.Hop)
		}
	}
}

func TestABlackHoleIsNoDegradation(t *testing.T) {
	w := newWorld(t)
	w.loss = shares{'p': 1}
	w.run(2).expect("")
}

func TestNoFailoverMakesASlowLinkUsual(t *testing.T) {
	w := newWorld(t)
	w.delay = delays{'n': 20 * ms}
	// The first new leader lasts for only a few probes, and neither has seen the link as it was.
	for _, w.checks = range []int{3, 3000} {
		if w.failOver(); w.run(1).sheet.Lacks != 1 {
			t.Error("a minute with a failover is given as whole")
		}
	}
	w.run(4).expect("n")
	w.near("the added delay", w.link('n').Added, 20, 2)
	w.delay = nil
	for range 3 {
		w.failOver()
		w.run(1).expect("n")
	}
	w.run(2).expect("")
}

func TestLossElsewhereClearsNothing(t *testing.T) {
	w := newWorld(t)
	w.loss, w.checks = shares{'s': 0.06}, 15_000
	w.run(1).expect("s")
	w.loss['p'] = 0.4
	w.run(3).expect("ps")
}

func TestTooFewProbesGiveNoFigureAndClearNothing(t *testing.T) {
	w := newWorld(t)
	w.loss = shares{'m': 0.2}
	w.run(1).expect("m")
	w.checks = 20
	if w.run(5).expect("m"); w.link('m').Verdicts[quality.Loss] == quality.Usual {
		t.Errorf("its figures are %+v", w.link('m'))
	}
}

func TestALastingDelayIsGivenUpAndThenUsual(t *testing.T) {
	w := newWorld(t)
	w.delay, w.checks = delays{'n': 30 * ms}, 200
	w.run(int(quality.SettleAfter)).expect("n")
	w.run(3).expect("")
	if all := w.state.Degradations; len(all) != 1 || !all[0].Settled || w.link('n').Verdicts[quality.Delay] != quality.Usual {
		t.Errorf("it ended as %+v, and the link is %+v", all[0], w.link('n'))
	}
}

// A failover leaves a minute with few probes, so that the slow link may have too few behind it to be blamed.
func TestALinkIsNoSureCulpritIfTheNextFitsAsWell(t *testing.T) {
	slow := func(probes uint32) quality.Tally {
		return quality.Tally{Counts: [quality.Symptoms]quality.Count{{Of: probes, Bad: probes}, {Of: probes}}, Replies: probes}
	}
	r := &quality.Report{All: slow(20), Links: []quality.Crossing{
		{Link: quality.Link{Hop: routetest.Hop('m')}, Beyond: slow(20)},
		{Link: quality.Link{Hop: routetest.Hop('n')}, At: slow(16), Beyond: slow(4)},
	}}
	for range 4 {
		r.Witnesses = append(r.Witnesses,
			quality.Witness{Links: []uint32{0, 1}, Bad: [quality.Symptoms]uint32{4}, AtLast: true},
			quality.Witness{Links: []uint32{0, 1}, Bad: [quality.Symptoms]uint32{1}})
	}
	if first := new(quality.State).Advance(1, []*quality.Report{r}).Links[0]; first.Worst() != quality.Here || first.Sure {
		t.Errorf("the first link has %+v", first)
	}
}
