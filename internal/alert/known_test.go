//go:build knownissues

package alert

import (
	"testing"
	"time"
)

func TestANoticeOutlastsItsWebhooksLongOutage(t *testing.T) {
	w := newWorld(t)
	w.begin(100_000)
	w.run(time.Minute)
	w.skip(KeepLetters + time.Hour)
	w.expect("pager", "opened 1")
}
