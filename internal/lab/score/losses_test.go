package score

import (
	"strings"
	"testing"
)

func TestLossesAreLabelledByTheirCause(t *testing.T) {
	for want, c := range map[string]cheats{
		"missed: " + lostUnderBar:   {hide: 30},
		"missed: " + lostUnlisted:   {hide: 30, dropZone: true},
		"missed: " + lostAsStaying:  {hide: 30, probeHidden: true},
		"missed: " + lostNoEvent:    {hide: 100},
		"wrong: " + reportedUnmoved: {reportAll: true},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			var text strings.Builder
			_, s := playIn(t, c, true)
			if s.Explain(&text, nil); !strings.Contains(text.String(), want+" (reached but for these)") {
				t.Error(text.String())
			}
		})
	}
}
