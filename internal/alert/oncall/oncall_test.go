package oncall_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// moved is how many paths the toy network's link carries, with two vantage points.
const moved = servertest.Dests

// webhook checks signatures, and keeps each notice once however often it comes.
type webhook struct {
	mu       sync.Mutex
	refusing bool
	attempts int
	notices  []*api.Notice
}

func newWebhook(t *testing.T, name string) (*webhook, alert.Receiver) {
	h, key := &webhook{}, bytes.Repeat([]byte(name[:1]), 32)
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		n, mac := &api.Notice{}, hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body)
		signed := r.Header.Get("webhook-signature") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))
		if err := protojson.Unmarshal(body, n); err != nil || !signed || n.Id != r.Header.Get("webhook-id") {
			t.Errorf("a notice is badly made or signed: %v %s", r.Header, body)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if i := slices.IndexFunc(h.notices, func(old *api.Notice) bool { return old.Id == n.Id }); i < 0 {
			h.notices = append(h.notices, n)
		} else if !proto.Equal(h.notices[i], n) {
			t.Errorf("notice %s came again with other contents", n.Id)
		}
		if h.attempts++; h.refusing {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(mock.Close)
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte(base64.StdEncoding.EncodeToString(key)), 0o600); err != nil {
		t.Fatal(err)
	}
	return h, alert.Receiver{Name: name, Webhook: mock.URL, SecretFile: secret}
}

func (h *webhook) refuse(refusing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refusing = refusing
}

// heard returns the distinct notices, with their kinds in a line.
func (h *webhook) heard() (notices []*api.Notice, kinds string, attempts int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, n := range h.notices {
		kinds += api.Name(n.Kind) + " "
	}
	return slices.Clone(h.notices), strings.TrimSpace(kinds), h.attempts
}

func (h *webhook) await(t *testing.T, kind string) []*api.Notice {
	servertest.Await(t, "a notice that says "+kind, func() bool {
		_, kinds, _ := h.heard()
		return strings.Contains(kinds, kind)
	})
	notices, _, _ := h.heard()
	return notices
}

func TestImpactKnowsADetourOnceThereHasBeenOne(t *testing.T) {
	t.Parallel()
	r := start(t, 1, alert.Config{})
	impact := func() *api.GetImpactResponse {
		res, _ := r.Client.GetImpact(t.Context(), &api.GetImpactRequest{Hop: servertest.West})
		return res
	}
	defer func() {
		if t.Failed() {
			e, _ := r.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: 1})
			t.Logf("the impact was last %v, and the event %v", impact(), e)
		}
	}()
	if res := impact(); res.GetPaths() != moved || res.GetUnknown() != moved {
		t.Fatalf("at first: %v", res)
	}
	r.net.WestDown.Store(true)
	servertest.Await(t, "the event", func() bool {
		res, _ := r.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: 1})
		return res.GetEvent().GetTally().GetStates()["changed"] == moved
	})
	r.net.WestDown.Store(false)
	servertest.Await(t, "every path's detour", func() bool { return impact().GetRerouted() == moved })
	if ways := impact().GetDetours(); len(ways) != 1 || ways[0].GetVia()[0].GetAddress() != servertest.Bypass {
		t.Errorf("afterwards: %v", ways)
	}
}

type rig struct {
	*servertest.Cluster
	t   *testing.T
	net *servertest.Network
}

func start(t *testing.T, servers int, cfg alert.Config) rig {
	c := servertest.Start(t, servers, server.Config{Alerts: cfg})
	return rig{c, t, c.Probe("ams", "fra")}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// set fails or mends the link, and waits until the cluster has seen all of it.
func (r rig) set(down bool) (e *api.Event) {
	r.net.WestDown.Store(down)
	var list *api.ListEventsResponse
	defer func() {
		if r.t.Failed() {
			r.t.Logf("the events were last listed as %v", list)
		}
	}()
	servertest.Await(r.t, fmt.Sprint("the link to be seen as down: ", down), func() bool {
		list, _ = r.Client.ListEvents(r.t.Context(), &api.ListEventsRequest{})
		if len(list.GetEvents()) == 0 {
			return false
		}
		e = list.Events[0]
		return (e.ClosedAt == nil) == down && e.Tally.States["changed"] == moved
	})
	return e
}

// failOver restarts every server in turn, so that whichever leads is replaced.
func (r rig) failOver() {
	for i := range r.Addresses {
		r.Stop(i)
		r.Run(i)
		r.AwaitReady()
	}
}

func (r rig) awaitDelivery() {
	servertest.Await(r.t, "the outbox to empty", func() bool {
		list, err := r.Client.ListAlerts(r.t.Context(), &api.ListAlertsRequest{})
		return err == nil && len(list.Backlogs) == 0
	})
}

func TestOneOpeningAndOneClosingAcrossFailover(t *testing.T) {
	t.Parallel()
	for _, flaps := range []uint32{10, 1} {
		t.Run(fmt.Sprint(flaps, " flaps"), func(t *testing.T) {
			t.Parallel()
			hook, receiver := newWebhook(t, "pager")
			r := start(t, 3, alert.Config{
				Wait: new(2 * time.Second), Hold: new(30 * time.Second),
				Receivers: []alert.Receiver{receiver}, Rules: []alert.Rule{{Name: "big", MinPaths: moved * 3 / 4}},
			})
			hook.refuse(true) // so that the opening is still owed when its sender goes
			e := r.set(true)
			hook.await(t, "opened")
			r.failOver()
			_, _, refused := hook.heard()
			hook.refuse(false)
			r.awaitDelivery()
			for range flaps - 1 {
				r.set(false)
				r.set(true)
			}
			r.set(false)
			r.failOver()
			hook.await(t, "closed")
			r.awaitDelivery()

			notices, kinds, attempts := hook.heard()
			if kinds != "opened closed" || attempts < refused+2 {
				t.Fatalf("the webhook heard %q, in %d attempts of which %d were refused", kinds, attempts, refused)
			}
			if opened, closed := notices[0].Alert, notices[1].Alert; opened.Id != e.Id || closed.Id != e.Id || closed.Occurrences != flaps {
				t.Errorf("event %d, after %d flaps, was told as\n%v\n%v", e.Id, flaps, opened, closed)
			}
			for _, round := range must(r.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: e.Id, Effect: true})).Event.Rounds {
				if x := round.Effect; flaps > 1 && (x.GetRound() != round.Number || x.GetHarm() != api.Harm_HARM_REROUTED || x.GetPaths() != moved) {
					t.Errorf("the effect of round %d is %v", round.Number, x)
				}
			}
		})
	}
}

func TestRulesCountOnlyTheirOwnPaths(t *testing.T) {
	t.Parallel()
	hook, receiver := newWebhook(t, "pager")
	r := start(t, 1, alert.Config{Wait: new(time.Duration(0)), Receivers: []alert.Receiver{receiver}, Rules: []alert.Rule{
		{Name: "spared", MinPaths: 1, Labels: map[string]string{"customer": "initech"}},
		{Name: "too few", MinPercent: 51},
		{Name: "still reachable", MinUnreachable: 1},
		{Name: "elsewhere", MinPaths: 1, VantagePoint: "lon"},
		{Name: "hit", MinPercent: 100, Labels: map[string]string{"customer": "acme"}},
		{Name: "heavy", MinWeight: 100, Prefix: servertest.Dest(0)},
		{Name: "too light", MinWeight: 299},
	}})
	must(r.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{
		{Address: servertest.Dest(0), Labels: map[string]string{"customer": "acme", "weight": "50"}},
		{Address: servertest.Dest(1), Labels: map[string]string{"customer": "initech"}},
	}}))
	must(r.Client.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: []*api.Interface{{Address: servertest.West, Router: "west1", Name: "et-0/0/1"}}}))
	r.set(true)
	a := hook.await(t, "opened")[0].Alert
	if !slices.Equal(a.Rules, []string{"hit", "heavy"}) || !strings.Contains(a.Details, servertest.West+" (west1 et-0/0/1)") || !strings.Contains(a.Details, "customer=acme (2)") {
		t.Errorf("the rules %q matched, and the alert says:\n%s", a.Rules, a.Details)
	}
	if all := a.Description.All; all.Paths == 0 || all.Paths > moved || all.Unreachable != 0 {
		t.Errorf("the impact is %v", all)
	}
}

func TestMaintenanceWakesNoOneAndListsWhatIsNotBack(t *testing.T) {
	t.Parallel()
	for _, left := range []int{0, moved} {
		t.Run(fmt.Sprint(left, " left"), func(t *testing.T) {
			t.Parallel()
			hook, receiver := newWebhook(t, "pager")
			r := start(t, 1, alert.Config{Receivers: []alert.Receiver{receiver}, Rules: []alert.Rule{{Name: "any", MinPaths: 1}}})
			ctx := t.Context()
			must(r.Client.SetInventory(ctx, &api.SetInventoryRequest{Interfaces: []*api.Interface{{Address: servertest.West, Router: "west1"}}}))
			must(r.Client.SetWindow(ctx, &api.SetWindowRequest{Window: &api.Window{Name: "optics", Hops: []string{"WEST1"}}, Length: durationpb.New(time.Hour)}))
			r.set(true)
			r.set(left > 0)
			must(r.Client.EndWindow(ctx, &api.EndWindowRequest{Name: "optics"}))

			// An event that outlasts its window is told of too, before the window's notice or after it.
			notices := hook.await(t, "window_ended")
			if left > 0 {
				notices = hook.await(t, "opened")
			}
			ended := notices[slices.IndexFunc(notices, func(n *api.Notice) bool { return n.Kind == api.NoticeKind_NOTICE_KIND_WINDOW_ENDED })]
			if after := ended.GetWindow().GetAftermath(); len(notices) != 1+min(left, 1) || int(after.GetPaths()) != left || len(after.GetExamples()) != min(left, 20) {
				t.Errorf("the webhook heard %v", notices)
			}
			if e := r.set(left > 0); e.Maintenance != "optics" {
				t.Errorf("the event is tagged %q", e.Maintenance)
			}
			listed := map[string]int{}
			for req := (&api.ListUnreturnedRequest{Window: "optics", PageSize: 30, Routes: true}); ; {
				page := must(r.Client.ListUnreturned(ctx, req))
				for _, p := range page.Paths {
					if listed[p.VantagePoint+p.Destination]++; listed[p.VantagePoint+p.Destination] > 1 || !slices.Contains(p.OldRoute.Hops, servertest.West) {
						t.Errorf("listed twice, or wrongly: %v", p)
					}
				}
				if req.PageToken = page.NextPageToken; req.PageToken == "" {
					break
				}
			}
			if len(listed) != left {
				t.Errorf("%d paths are listed, want %d", len(listed), left)
			}
			if left == 0 {
				return
			}
			notBack := func() int { return len(must(r.Client.ListAlerts(ctx, &api.ListAlertsRequest{})).NotBack) }
			before := notBack()
			r.set(false)
			hook.await(t, "paths_back")
			if after := must(r.Client.ListWindows(ctx, &api.ListWindowsRequest{})).Windows[0].Aftermath; before != 1 || notBack() != 0 || after.Paths != 0 {
				t.Errorf("after the repair, the aftermath is %v, and the alerts about it went from %d to %d", after, before, notBack())
			}
		})
	}
}

func TestSamplesAreEvenAndNested(t *testing.T) {
	t.Parallel()
	r := start(t, 1, alert.Config{})
	sample := func(oneIn uint32) (keys []string) {
		for page, err := range r.Client.Paths(t.Context(), &api.ListPathsRequest{OneIn: oneIn}) {
			for _, p := range must(page, err).Paths {
				keys = append(keys, p.VantagePoint+" "+p.Destination)
			}
		}
		return keys
	}
	half, fifth := sample(2), sample(5)
	if len(sample(1)) != 400 || len(half) < 170 || len(half) > 230 || len(fifth) < 56 || len(fifth) > 104 {
		t.Errorf("one in 2 of 400 paths is %d, and one in 5 is %d", len(half), len(fifth))
	}
	if slices.ContainsFunc(fifth, func(key string) bool { return !slices.Contains(half, key) }) {
		t.Error("the smaller sample is not part of the larger")
	}
}

func TestAlertmanagerHearsOfAnAlertThatClosedWhileItWasDown(t *testing.T) {
	t.Parallel()
	var up, fired atomic.Bool
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []notify.Posted
		if !up.Load() || json.NewDecoder(r.Body).Decode(&alerts) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if len(alerts) == 1 && time.Until(alerts[0].EndsAt) > time.Minute {
			fired.Store(true)
		}
	}))
	t.Cleanup(mock.Close)
	r := start(t, 1, alert.Config{
		Wait: new(time.Duration(0)), Hold: new(time.Second),
		Receivers: []alert.Receiver{{Name: "am", Alertmanager: mock.URL}}, Rules: []alert.Rule{{Name: "any", MinPaths: 1}},
	})
	r.set(true)
	r.set(false)
	servertest.Await(t, "the alert to close, still owed", func() bool {
		list := must(r.Client.ListAlerts(t.Context(), &api.ListAlertsRequest{}))
		return len(list.Alerts) == 1 && list.Alerts[0].ClosedAt != nil && len(list.Backlogs) == 1
	})
	r.failOver()
	up.Store(true)
	if r.awaitDelivery(); !fired.Load() {
		t.Error("the alert came already resolved, of which Alertmanager tells nobody")
	}
}

func TestASmallPageIsFullThoughFewPathsPass(t *testing.T) {
	t.Parallel()
	r := start(t, 1, alert.Config{})
	for _, compact := range []bool{false, true} {
		req := &api.ListPathsRequest{EventId: r.set(true).GetId(), Through: "192.0.2.9", Routes: true, Compact: compact, PageSize: 15}
		var sizes []int
		listed := map[string]bool{}
		for more := true; more; more = req.PageToken != "" {
			page := must(r.Client.ListPaths(t.Context(), req))
			page.Expand()
			for _, p := range page.GetPaths() {
				if slices.Contains(p.GetOldRoute().GetHops(), req.Through) {
					listed[p.VantagePoint+p.Destination] = true
				}
			}
			sizes, req.PageToken = append(sizes, len(page.GetPaths())), page.GetNextPageToken()
		}
		if !slices.Equal(sizes, []int{15, 15, 10}) || len(listed) != 40 {
			t.Errorf("pages of %v list %d paths through the hop", sizes, len(listed))
		}
	}
}
