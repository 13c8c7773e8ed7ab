package oncall

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// effectsWait, with the half second between a watch's looks, keeps to a message each second.
const effectsWait = 400 * time.Millisecond

// effectsLine adds effects to a watch, and holds up no news for them. If they are slow, events go ahead without, and come again.
type effectsLine struct {
	complete func(m *api.WatchEventsResponse, effects bool) error
	// cursor is from before all that is owed an effect, so a reader that leaves misses none.
	cursor string
	// working is being completed until done says so. owed has the events that have changed since it was begun.
	working *api.WatchEventsResponse
	done    chan error
	owed    []*api.Event
}

// next returns what to send for the watch's next message.
func (l *effectsLine) next(news *api.WatchEventsResponse) (*api.WatchEventsResponse, error) {
	l.owed = append(except(l.owed, news.Events), proto.CloneOf(news).Events...)
	var ready []*api.Event
	rest := news.Events
	collect := func(err error) error {
		changed := grown(l.working.Events, l.owed)
		ready, rest = append(ready, except(l.working.Events, l.owed)...), append(changed, except(rest, changed)...)
		l.cursor, l.working = l.working.Cursor, nil
		return err
	}
	if len(l.done) > 0 {
		if err := collect(<-l.done); err != nil {
			return nil, err
		}
	}
	if l.working == nil && len(l.owed) > 0 {
		work, done := &api.WatchEventsResponse{AsOf: news.AsOf, Events: l.owed, Cursor: news.Cursor}, make(chan error, 1)
		l.working, l.done, l.owed = work, done, nil
		go func() { done <- l.complete(work, true) }()
		select {
		case err := <-done:
			if err := collect(err); err != nil {
				return nil, err
			}
		case <-time.After(effectsWait):
		}
	}
	if l.working == nil {
		l.cursor = news.Cursor
	}
	out := &api.WatchEventsResponse{AsOf: news.AsOf, Events: except(rest, ready), Cursor: l.cursor}
	err := l.complete(out, false)
	out.Events = append(ready, out.Events...)
	return out, err
}

// grown returns the events of which only the counts have changed, with their earlier effects. They may change at every look.
func grown(earlier, events []*api.Event) (some []*api.Event) {
	for _, was := range earlier {
		same := slices.DeleteFunc(slices.Clone(events), func(e *api.Event) bool { return e.GetId() != was.GetId() })
		if was.Effect != nil && len(same) == 1 && same[0].GetRound() == was.GetRound() && same[0].GetStatus() == was.GetStatus() {
			e := proto.CloneOf(same[0])
			e.Effect, e.Headline, some = was.Effect, was.Headline, append(some, e)
		}
	}
	return some
}

func except(events, others []*api.Event) []*api.Event {
	ids := make(map[uint64]bool, len(others))
	for _, e := range others {
		ids[e.GetId()] = true
	}
	return slices.DeleteFunc(slices.Clone(events), func(e *api.Event) bool { return ids[e.GetId()] })
}
