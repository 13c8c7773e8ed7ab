package quality_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/quality"
)

func TestARarelyProbedLinkThatSlowsDuringAFailoverIsNotUsual(t *testing.T) {
	w := newWorld(t)
	for vp, anchors := range w.state.Anchors[0] {
		w.state.Anchors[0][vp] = anchors[:2] // at full size they cover only the first hops
	}
	w.delay = delays{'q': 50 * ms}
	if w.failOver(); w.run(3).link('q').Verdicts[quality.Delay] == quality.Usual {
		t.Errorf("its figures are %+v", w.link('q'))
	}
}

func TestALinkThatIsAsItWasIsUsualAgainAfterAFailover(t *testing.T) {
	w := newWorld(t)
	clear(w.state.Anchors[0])
	if w.failOver(); w.run(3).link('q').Verdicts[quality.Delay] != quality.Usual {
		t.Errorf("its figures are %+v", w.link('q'))
	}
}

func TestOnlyStoredRowsKeepABaseline(t *testing.T) {
	w := newWorld(t)
	if w.state.KeepBaselines(&quality.Sheet{Links: w.sheet.Links[:2]}); len(w.state.Baselines) != 2 {
		t.Errorf("%d are kept", len(w.state.Baselines))
	}
}

func TestAnOldBackupStillKnowsTheUsualRoundTrips(t *testing.T) {
	w := newWorld(t).run(1)
	w.minute, w.delay = w.minute+2*quality.SettleAfter, delays{'n': 50 * ms}
	w.failOver()
	w.run(3).expect("n")
}

func TestASlowLinkEndsByItsRepairThoughItsWaysAreNew(t *testing.T) {
	w := newWorld(t)
	w.delay = delays{'n': 50 * ms}
	w.run(3).expect("n")
	clear(w.state.Anchors[0]) // as if each vantage point had been replaced
	w.failOver()
	w.run(5).expect("n")
	w.delay = nil
	w.run(4).expect("")
}
