package quality_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// behind reports a minute in which 30% of the probes through m and n were lost, and so many of the thousand others through m.
func behind(restBad uint32) []*quality.Report {
	const rest, nBad, n = 1000, 24, 80
	lost := func(bad, of uint32) quality.Tally {
		return quality.Tally{Counts: [...]quality.Count{quality.Loss: {Of: of, Bad: bad}}, Replies: of - bad}
	}
	r := &quality.Report{Whole: true, All: lost(1000+restBad+nBad, 100_000), Links: []quality.Crossing{
		{Link: quality.Link{Hop: routetest.Hop('m')}, Beyond: lost(restBad+nBad, rest+n)},
		{Link: quality.Link{Hop: routetest.Hop('n')}, Beyond: lost(nBad, n)},
	}}
	for i := range restBad + nBad {
		links := []uint32{0, 1}
		if i < restBad {
			links = links[:1]
		}
		r.Witnesses = append(r.Witnesses, quality.Witness{Links: links, Bad: [...]uint32{quality.Loss: 1}})
	}
	return []*quality.Report{r}
}

// The loss began in the minute's last seconds, in which all of n's probes happened to be sent.
func TestALinkBehindAFaultThatBeginsLateInAMinuteIsNoSureCulprit(t *testing.T) {
	w := &world{t: t}
	if w.sheet = w.state.Advance(1, behind(45)); w.link('n').Sure {
		t.Errorf("its figures are %+v", w.link('n'))
	}
	w.state.Advance(2, behind(300))
	w.expect("m")
}

func TestALinkThatWasBlamedForTheOnsetOfAnothersLossIsWithdrawn(t *testing.T) {
	w := &world{t: t}
	w.state.Advance(1, behind(15))
	w.expect("n")
	w.state.Advance(2, behind(300))
	if w.expect("m"); !w.state.Degradations[0].Withdrawn {
		t.Errorf("it ended as %+v", w.state.Degradations[0])
	}
}

func TestALinkBehindAFaultThatEndsEarlyInAMinuteIsNotBlamed(t *testing.T) {
	w := &world{t: t}
	w.state.Advance(1, behind(400))
	w.state.Advance(2, behind(15))
	if len(w.state.Degradations) != 1 {
		t.Errorf("there are %d degradations", len(w.state.Degradations))
	}
	w.state.Advance(3, behind(10))
	w.expect("n") // it has lasted, so it is its own
}

func TestMinutesWithFewProbesAddUpToAnEnd(t *testing.T) {
	for name, begin := range map[string]func(*world){
		"delay": func(w *world) { w.delay = delays{'q': 50 * ms} },
		"loss":  func(w *world) { w.loss = shares{'q': 0.3} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			begin(w)
			w.run(1).expect("q")
			w.delay, w.loss, w.checks = nil, nil, 0
			if w.run(2); !w.state.Degradations[0].Unconfirmed(w.state.Through) {
				t.Error("it is said to go on, though no probe has crossed the link")
			}
			w.checks = 5 // about one a minute goes beyond the link
			w.run(90).expect("")
		})
	}
}
