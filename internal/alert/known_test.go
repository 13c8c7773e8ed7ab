//go:build knownissues

package alert

import "testing"

func TestAnyNumberOfNoticesOutlastTheirWebhooksLongOutage(t *testing.T) {
	w := newWorld(t)
	w.owe(mostOverdue + 1)
	w.skip(KeepLetters + longBreak)
	if n := len(w.state().Waiting("pager")); n != mostOverdue+1 {
		t.Errorf("%d notices are left", n)
	}
}
