//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
)

func TestAnOutageThatSpreadsInStepsTooSmallForARulePages(t *testing.T) {
	secondHole(t, 2, alert.Rule{Name: "large", MinUnreachable: 15}).expect("opened")
}

func TestANewLeaderHeedsAWebhooksPause(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	address, requests := refusing(t)
	for range 2 {
		leader := New(&loneHost{catalog: s.catalog}, s.watcher.peek, s.watcher.log)
		c := leader.newWebhookCourier(&notify.Receiver{Receiver: alert.Receiver{Name: "pager", Webhook: address}})
		if err := c.step(t.Context()); err != nil {
			t.Skip(err)
		}
		c.sending.Wait()
		c.collect()
	}
	if n := requests.Load(); n != 1 {
		t.Errorf("it got %d requests", n)
	}
}

func TestAnOutageThatComesAgainWhileAFewPathsHoldItsAlertPages(t *testing.T) {
	notices := failsAgainWhileHeld(t).state().Waiting("pager")
	if last := notices[len(notices)-1].GetKind(); last != api.NoticeKind_NOTICE_KIND_OPENED {
		t.Errorf("the last notice is %v", last)
	}
}
