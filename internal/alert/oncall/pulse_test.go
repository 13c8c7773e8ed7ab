package oncall

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestAWatchIsNotSilentWhileEffectsAreSlow(t *testing.T) {
	for takes, want := range map[time.Duration]string{
		0:           "[0s 1 true new]",
		time.Second: "[400ms 1 false old 800ms 0 false old 1s 1 true new]",
	} {
		synctest.Test(t, func(t *testing.T) {
			var got []string
			began, news := time.Now(), &api.WatchEventsResponse{Events: []*api.Event{{Id: 1}}, Cursor: "new"}
			err := sendWithEffects(news, "old", func(m *api.WatchEventsResponse, effects bool) error {
				if effects {
					time.Sleep(takes)
					m.Events[0].Effect = &api.Effect{}
				}
				return nil
			}, func(sent any) error {
				m := sent.(*api.WatchEventsResponse)
				got = append(got, fmt.Sprint(time.Since(began), " ", len(m.Events), len(m.Events) > 0 && m.Events[0].Effect != nil, " ", m.Cursor))
				return nil
			})
			if err != nil || fmt.Sprint(got) != want {
				t.Errorf("got %v, %v; want %s", got, err, want)
			}
		})
	}
}
