package alert

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestTheNoticeOfWhatWasMissedLevelsOff(t *testing.T) {
	const now, alerts = 1_800_000_000_000, 100_000
	var s State
	for id := range uint64(alerts) {
		s.fold(Config{}, now, "pager", &api.Notice{At: wire.Stamp(now), Alert: &api.Alert{Id: id + 1}})
	}
	if n := len(s.Missed("pager").GetMissed().GetAlertIds()); n == alerts {
		t.Errorf("the ids of all %d alerts are written with every change of any alert", n)
	}
}
