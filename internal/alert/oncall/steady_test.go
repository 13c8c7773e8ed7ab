package oncall

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
)

func TestRenamingARuleIsNoAllClear(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.end(settled)
	s.run(5 * time.Minute)
	s.watcher.setup.Load().Rules[0].Name = "renamed"
	s.run(time.Minute)
	s.expect("opened")
	s.mend(s.paths)
	s.run(time.Minute)
	s.expect("opened closed")
}

func TestPathsThatARepairLeftCutOffDoNotPageAsMoved(t *testing.T) {
	for others, want := range map[int]string{0: "opened", 8: "opened opened"} {
		s := newScene(t, cut, alert.Rule{Name: "moved", MinPaths: 5})
		s.refuse("ams", 40)
		s.run(alert.DefaultWait)
		s.mend(s.paths[10:])
		s.end(undone)
		s.run(25 * time.Second)
		s.sequel(s.paths[:10])
		s.move("fra", others, s.way(2, 3, 99), s.way(2, 4, 99))
		s.run(2 * alert.DefaultHold)
		s.expect(want)
	}
}

// refusing is a receiver that asks for a pause, and counts its requests.
func refusing(t *testing.T) (address string, requests *atomic.Int32) {
	requests = new(atomic.Int32)
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.Header().Set("Retry-After", "600")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(mock.Close)
	return mock.URL, requests
}

func TestAServerWithNoQuorumLooksAfterADegradationsAlert(t *testing.T) {
	g := newGauged(t, alert.Rule{Name: "slow", MinDelay: time.Millisecond})
	g.slow = true
	g.minutes(3).expect("degraded")
	g.watcher.host = noQuorum{}
	address, requests := refusing(t)
	err := g.watcher.prolong(t.Context(), g.watcher.setup.Load(), &notify.Receiver{Receiver: alert.Receiver{Alertmanager: address}})
	if requests.Load() == 0 {
		t.Errorf("Alertmanager was not asked what it holds: %v", err)
	}
}

func TestAWebhookThatAsksForAPauseGetsIt(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.watcher.host = &loneHost{catalog: s.catalog}
	address, requests := refusing(t)
	c := s.watcher.newWebhookCourier(&notify.Receiver{Receiver: alert.Receiver{Name: "pager", Webhook: address}})
	for range 3 {
		if err := c.step(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.sending.Wait()
		c.collect()
		c = s.watcher.newWebhookCourier(c.to) // as at a reload, after which no subject has failed
	}
	if n := requests.Load(); n != 1 {
		t.Errorf("it got %d requests", n)
	}
}

func TestANoticeThatIsNotSentDoesNotShowAWebhookToWork(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.mend(s.paths)
	s.end(undone)
	s.run(pastHold)
	file := filepath.Join(t.TempDir(), "body.tmpl")
	if err := os.WriteFile(file, []byte(`{{if eq .kind "NOTICE_KIND_OPENED"}}{}{{end}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	address, _ := refusing(t)
	to, err := notify.Load(alert.Config{Receivers: []alert.Receiver{{Name: "pager", Webhook: address, TemplateFile: file}}})
	if err != nil {
		t.Fatal(err)
	}
	closing := s.expect("opened closed")[1:]
	s.watcher.host = &loneHost{catalog: s.catalog}
	if err := s.watcher.newWebhookCourier(to[0]).send(t.Context(), s.state(), closing); err != nil {
		t.Fatal(err)
	}
	if s.expect("opened"); len(s.state().Outbox[0].Passed) > 0 {
		t.Error("the opening counts as refused by a webhook that works")
	}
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
			t.Fatal(err)
		}
		c.sending.Wait()
		c.collect()
	}
	if n := requests.Load(); n != 1 {
		t.Errorf("it got %d requests", n)
	}
}

func TestANoticeOfAMixedClusterHasOnlyTheFieldsThatAllItsServersKnow(t *testing.T) {
	s := newScene(t, cut)
	s.upgrading = true
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.upgrading = false
	s.run(time.Minute)
	message, err := s.state().AsPosted(s.expect("opened")[0])
	if err != nil || message.ProtoReflect().Descriptor().Fields().ByName("severity") != nil {
		t.Errorf("it is sent with a field that 0.3.0 lacks: %v", err)
	}
}
