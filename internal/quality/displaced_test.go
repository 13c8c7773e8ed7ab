package quality_test

import "testing"

func TestADegradationEndsWhenTheNextLinkProvesToBeTheSlowOne(t *testing.T) {
	w := newWorld(t)
	w.delay = delays{'n': 50 * ms}
	w.run(1).expect("n")
	w.delay = delays{'p': 50 * ms}
	w.run(3).expect("p")
}

func TestASlowLinkStaysDegradedBehindAnother(t *testing.T) {
	w := newWorld(t)
	w.delay = delays{'p': 50 * ms}
	w.run(1).expect("p")
	w.delay['n'] = 50 * ms
	w.run(4).expect("np")
}
