package format1_test

import (
	"testing"

	. "changewatch.dev/changewatch/internal/route/routetest"
)

func TestMendFillsOnlyWhatOtherTracesHeard(t *testing.T) {
	b := learn(t, "abcdZ.", "axydZ.")
	for r, want := range map[string]string{"ax*dY.": "axydY.", "a**dY.": "axydY.", "ap*qY.": "ap*qY."} {
		if got := b.Mend(Route(r), 0, 5); !got.Equal(Route(want)) {
			t.Errorf("%s became %v, want %s", r, got, want)
		}
	}
}
