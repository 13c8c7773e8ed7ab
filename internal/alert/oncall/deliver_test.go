package oncall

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
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// loneHost leads a catalog that holds nothing but settings.
type loneHost struct {
	Host
	mu      sync.Mutex
	catalog *catalog.State
}

func (h *loneHost) LeadsCatalog() bool { return true }

func (h *loneHost) Upgrading() bool { return false }

func (h *loneHost) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	read(h.catalog)
	return 1, nil
}

func (h *loneHost) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	entry, err := codec.Marshal(e)
	if err != nil {
		return nil, err
	}
	out, err := h.catalog.Apply(entry, nil)
	outcome, _ := out.(catalog.Outcome)
	return &outcome, err
}

func TestANoticeThatFailsHoldsBackOnlyItsOwnSubject(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"refused": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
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

// deliverTo starts a Desk that owes a webhook some notices.
func deliverTo(t *testing.T, address string, notices ...*api.Notice) (stop func()) {
	return deliverToAll(t, []string{address}, notices...)
}

func deliverToAll(t *testing.T, addresses []string, notices ...*api.Notice) (stop func()) {
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte(base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	d := New(&loneHost{catalog: catalog.New()}, nil, slog.New(slog.DiscardHandler))
	var receivers []alert.Receiver
	var names []string
	for i, address := range addresses {
		names = append(names, fmt.Sprint("hook", i))
		receivers = append(receivers, alert.Receiver{Name: names[i], Webhook: address, SecretFile: secret})
	}
	if err := d.SetAlerts(alert.Config{Receivers: receivers}); err != nil {
		t.Fatal(err)
	}
	_, err := d.changeAlerts(t.Context(), func(_ route.Time, s *alert.State) error {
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
	running.Go(func() { d.deliver(ctx, d.setup.Load()) })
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
