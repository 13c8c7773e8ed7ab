package oncall

import (
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// pulseEvery, with the half second between a watch's looks, keeps to a message each second.
const pulseEvery = 400 * time.Millisecond

// sendWithEffects sends news once complete has added its effects. If that is slow the events go ahead without them,
// and empty messages show that the stream lives. Those have the cursor from before, so a reader that leaves misses nothing.
func sendWithEffects(news *api.WatchEventsResponse, before string, complete func(m *api.WatchEventsResponse, effects bool) error, send func(any) error) error {
	meanwhile, done := proto.CloneOf(news), make(chan error, 1)
	meanwhile.Cursor = before
	go func() { done <- complete(news, true) }()
	for {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
			return send(news)
		case <-time.After(pulseEvery):
		}
		if err := complete(meanwhile, false); err != nil {
			return err
		}
		if err := send(meanwhile); err != nil {
			return err
		}
		meanwhile = &api.WatchEventsResponse{AsOf: meanwhile.GetAsOf(), Cursor: before}
	}
}
