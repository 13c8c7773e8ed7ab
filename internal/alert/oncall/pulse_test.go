package oncall

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Event 1 opens at the first look, and event 2 at the second and changes at the third. A star is an effect.
func TestAWatchIsNotSilentWhileEffectsAreSlow(t *testing.T) {
	for takes, want := range map[time.Duration]string{
		0:                       "0s [1*] 0, 1s [2*] 1, 2s [2*] 2, 3s [] 3, 4s [] 4, 5s [] 5, 6s [] 6",
		700 * time.Millisecond:  "400ms [1] old, 1.4s [1* 2] 0, 2.4s [2*] 1, 3s [2*] 3, 4s [] 4, 5s [] 5, 6s [] 6",
		2500 * time.Millisecond: "400ms [1] old, 1s [2] old, 2s [2] old, 3.4s [1*] 0, 4s [] 0, 5s [] 0, 6s [2*] 6",
	} {
		synctest.Test(t, func(t *testing.T) {
			line := effectsLine{cursor: "old", complete: func(m *api.WatchEventsResponse, effects bool) error {
				if effects {
					time.Sleep(takes)
					m.Events[0].Effect = &api.Effect{}
				}
				return nil
			}}
			var got []string
			began := time.Now()
			for look, events := range [][]*api.Event{{{Id: 1}}, {{Id: 2}}, {{Id: 2}}, nil, nil, nil, nil} {
				time.Sleep(time.Until(began.Add(time.Duration(look) * time.Second)))
				asOf := route.TimeOf(time.Now())
				m, err := line.next(&api.WatchEventsResponse{AsOf: wire.Stamp(asOf), Events: events, Cursor: fmt.Sprint(look)})
				if err != nil || wire.Time(m.GetAsOf()) != asOf {
					t.Fatalf("got %v, %v", m, err)
				}
				var told []string
				for _, e := range m.Events {
					told = append(told, fmt.Sprint(e.Id, map[bool]string{true: "*"}[e.Effect != nil]))
				}
				got = append(got, fmt.Sprint(time.Since(began), " ", told, " ", m.Cursor))
			}
			if got := strings.Join(got, ", "); got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		})
	}
}
