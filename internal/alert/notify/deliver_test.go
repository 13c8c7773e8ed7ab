package notify

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestANoticeThatFailsHoldsBackOnlyItsOwnSubject(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"refused": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
		"put off": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "600")
			w.WriteHeader(http.StatusBadRequest)
		},
		"dropped": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"slow":    func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			accepted := make(chan string, 100)
			hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if id := r.Header.Get("Webhook-Id"); id == "window ended" || id == "1 opened" {
					fail(w, r)
				} else {
					accepted <- id
				}
			}))
			defer hook.Close()
			window, one, two := &api.Window{Name: "work"}, &api.Alert{Id: 1}, &api.Alert{Id: 2}
			stop := deliverTo(t, hook.URL,
				&api.Notice{Id: "window ended", Window: window}, &api.Notice{Id: "paths back", Window: window},
				&api.Notice{Id: "1 opened", Alert: one}, &api.Notice{Id: "1 closed", Alert: one},
				&api.Notice{Id: "2 opened", Alert: two}, &api.Notice{Id: "2 closed", Alert: two})
			defer stop()
			var got []string
			for !slices.Contains(got, "2 closed") {
				select {
				case id := <-accepted:
					got = append(got, id)
				case <-time.After(time.Minute):
					t.Fatalf("the webhook got only %q", got)
				}
			}
			if want := []string{"2 opened", "2 closed"}; !slices.Equal(slices.Compact(got), want) {
				t.Errorf("the webhook got %q, want %q", got, want)
			}
		})
	}
}

// deliverTo starts a Dispatcher that owes a webhook some notices.
func deliverTo(t *testing.T, address string, notices ...*api.Notice) (stop func()) {
	return deliverToAll(t, []string{address}, notices...)
}

func deliverToAll(t *testing.T, addresses []string, notices ...*api.Notice) (stop func()) {
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte(base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	d := dispatcherOf(&hosttest.Lone{Catalog: catalog.New()})
	var receivers []alert.Receiver
	var names []string
	for i, address := range addresses {
		names = append(names, fmt.Sprint("hook", i))
		receivers = append(receivers, alert.Receiver{Name: names[i], Webhook: address, SecretFile: secret})
	}
	cfg := alert.Config{Receivers: receivers}
	to, err := Load(cfg)
	if err != nil {
		t.Fatal(err)
	}
	_, err = d.ChangeAlerts(t.Context(), func(_ route.Time, s *alert.State) error {
		for _, n := range notices {
			s.Outbox = append(s.Outbox, &alert.Letter{Notice: alert.Stored[*api.Notice]{Is: n}, To: slices.Clone(names)})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { d.Deliver(ctx, cfg, to) })
	return func() { cancel(); running.Wait() }
}

func TestARetryHasTheSameContentsAndWaitsForNoOtherReceiver(t *testing.T) {
	t.Parallel()
	stalled := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer stalled.Close()
	bodies := make(chan string, 100)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- r.Header.Get("Webhook-Id") + string(body)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer refusing.Close()
	defer deliverToAll(t, []string{stalled.URL, refusing.URL}, &api.Notice{Id: "1 opened", Alert: &api.Alert{Id: 1}})()
	var got [2]string
	for i := range got {
		select {
		case got[i] = <-bodies:
		case <-time.After(time.Minute):
			t.Fatalf("try %d did not come while another receiver stalled", i+1)
		}
	}
	if got[0] != got[1] {
		t.Errorf("the notice changed between tries: %q", got)
	}
}

func dispatcherOf(h *hosttest.Lone) *Dispatcher {
	return &Dispatcher{Client: &host.Client{Host: h, Peek: func(read func(*catalog.State)) { read(h.Catalog) }, Log: slog.New(slog.DiscardHandler)}}
}

// holding returns a cluster with a state of alerts.
func holding(t *testing.T, state alert.State) *hosttest.Lone {
	h := &hosttest.Lone{Catalog: catalog.New(), Now: 1_800_000_000_000}
	_, err := dispatcherOf(h).ChangeAlerts(t.Context(), func(_ route.Time, s *alert.State) error {
		state.Format = s.Format
		*s = state
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// firing has the alert of event 1 under the rule "cut".
func firing(label, value string) alert.State {
	labels := map[string]string{"alertname": "RoutingEvent", "event": "1", "rule": "cut", "severity": "warning", label: value}
	return alert.State{Alerts: []*alert.Alert{{ID: 1, Rules: []string{"cut"}, Postings: map[string]alert.Posting{"cut": {Labels: labels, To: []string{"am"}}}}}}
}

func owing(kinds ...api.NoticeKind) (s alert.State) {
	for _, kind := range kinds {
		n := &api.Notice{Id: api.Name(kind), Kind: kind, Alert: &api.Alert{Id: 1}}
		s.Outbox = append(s.Outbox, &alert.Letter{Notice: alert.Stored[*api.Notice]{Is: n}, To: []string{"pager"}})
	}
	return s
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

func TestAWebhookThatAsksForAPauseGetsIt(t *testing.T) {
	d := dispatcherOf(holding(t, owing(api.NoticeKind_NOTICE_KIND_OPENED)))
	address, requests := refusing(t)
	c := d.newWebhookCourier(&Receiver{Receiver: alert.Receiver{Name: "pager", Webhook: address}})
	for range 3 {
		if err := c.step(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.sending.Wait()
		c.collect()
		c = d.newWebhookCourier(c.to) // as at a reload, after which no subject has failed
	}
	if n := requests.Load(); n != 1 {
		t.Errorf("it got %d requests", n)
	}
}

func TestANoticeThatIsNotSentDoesNotShowAWebhookToWork(t *testing.T) {
	d := dispatcherOf(holding(t, owing(api.NoticeKind_NOTICE_KIND_OPENED, api.NoticeKind_NOTICE_KIND_CLOSED)))
	file := filepath.Join(t.TempDir(), "body.tmpl")
	if err := os.WriteFile(file, []byte(`{{if eq .kind "NOTICE_KIND_OPENED"}}{}{{end}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	address, _ := refusing(t)
	to, err := Load(alert.Config{Receivers: []alert.Receiver{{Name: "pager", Webhook: address, TemplateFile: file}}})
	if err != nil {
		t.Fatal(err)
	}
	closing := d.PeekAlerts().Waiting("pager")[1:]
	if err := d.newWebhookCourier(to[0]).send(t.Context(), d.PeekAlerts(), closing); err != nil {
		t.Fatal(err)
	}
	if left := d.PeekAlerts().Outbox; len(left) != 1 || left[0].Notice.Is.GetId() != "opened" || len(left[0].Passed) > 0 {
		t.Error("the opening counts as refused by a webhook that works")
	}
}

func TestANewLeaderHeedsAWebhooksPause(t *testing.T) {
	h := holding(t, owing(api.NoticeKind_NOTICE_KIND_OPENED))
	address, requests := refusing(t)
	for range 2 {
		c := dispatcherOf(h).newWebhookCourier(&Receiver{Receiver: alert.Receiver{Name: "pager", Webhook: address}})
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
