package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"changewatch.dev/changewatch/api"
)

const (
	alertPaths  = 30
	webhookKey  = "audit audit audit audit audit!"
	alertConfig = `alerts:
  wait: 2s
  hold: 5s
  receivers: [{name: audit, webhook: %q, secret_file: webhook.key}]
  rules: [{name: moved, min_paths: %d}]
`
	opened = api.NoticeKind_NOTICE_KIND_OPENED
	closed = api.NoticeKind_NOTICE_KIND_CLOSED
)

// startWebhook takes the servers' notices. It refuses half, so that some are still owed when their sender fails.
func (g *rig) startWebhook() {
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, err := io.ReadAll(req.Body)
		if err != nil {
			return // its sender was killed
		}
		var n api.Notice
		if err := protojson.Unmarshal(body, &n); err != nil {
			g.rec.trouble("a notice: %v", err)
		}
		accept := rand.IntN(2) == 0
		add(g.rec, &g.rec.Notices, notice{now(), req.Header.Get("Webhook-Id"), string(body), n.GetAlert().GetId(), n.GetKind(), accept, signed(req.Header, body)})
		if !accept {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	g.config = filepath.Join(g.dir, "changewatch.yaml")
	need(os.WriteFile(filepath.Join(g.dir, "webhook.key"), base64.StdEncoding.AppendEncode(nil, []byte(webhookKey)), 0o600))
	need(os.WriteFile(g.config, fmt.Appendf(nil, alertConfig, hook.URL, alertPaths), 0o600))
}

func signed(h http.Header, body []byte) bool {
	mac := hmac.New(sha256.New, []byte(webhookKey))
	fmt.Fprintf(mac, "%s.%s.%s", h.Get("Webhook-Id"), h.Get("Webhook-Timestamp"), body)
	return h.Get("Webhook-Signature") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func (g *rig) readAlerts(ctx context.Context) {
	var list *api.ListAlertsResponse
	if !await(ctx, 3*time.Minute, func(ctx context.Context) bool {
		var err error
		list, err = g.client.ListAlerts(ctx, &api.ListAlertsRequest{})
		return err == nil && len(list.GetBacklogs()) == 0
	}) {
		g.rec.trouble("notices are still owed: %v", list.GetBacklogs())
	}
	for _, a := range list.GetAlerts() {
		g.rec.Alerts = append(g.rec.Alerts, alertRead{a.GetId(), a.GetDescription().GetEvent().GetId(), a.GetClosedAt() != nil})
	}
}

var alertChecks = []check{
	{"6a a notice keeps its contents when it is sent again", noticesStay, func(r *record) {
		forge(r.Notices, anything, func(n *notice) { n.ID = r.Notices[0].ID; n.Body += " " })
	}},
	{"6b an alert opens once and closes once, in that order", noticesAlternate, func(r *record) {
		r.Notices = append(r.Notices, notice{ID: "planted", Kind: closed, Accepted: true})
	}},
	{"6c a large event has an alert, and the webhook heard of it", alertsDelivered, func(r *record) { r.Notices = nil }},
	{"6d a notice is signed, whichever server sends it", noticesSigned, func(r *record) { r.Notices = append(r.Notices, notice{}) }},
}

func noticesSigned(r *record, v *verdict) {
	for _, n := range r.Notices {
		v.expect(n.Signed, "%s at %s", n.ID, clock(n.At))
	}
}

func noticesStay(r *record, v *verdict) {
	for id, attempts := range groupBy(r.Notices, func(n notice) string { return n.ID }) {
		for _, n := range attempts[1:] {
			v.expect(n.Body == attempts[0].Body, "%s differs at %s from what it was at %s", id, clock(n.At), clock(attempts[0].At))
		}
	}
}

// taken lists the accepted notices of each alert, without repeats.
func taken(r *record) map[uint64][]notice {
	seen := map[string]bool{}
	return groupBy(slices.DeleteFunc(slices.Clone(r.Notices), func(n notice) bool {
		drop := !n.Accepted || seen[n.ID]
		seen[n.ID] = seen[n.ID] || n.Accepted
		return drop
	}), func(n notice) uint64 { return n.Alert })
}

// noticesAlternate allows an event that returns after the hold to open a new alert under the same id.
func noticesAlternate(r *record, v *verdict) {
	for _, notices := range taken(r) {
		firing := false
		for _, n := range notices {
			v.expect(firing != (n.Kind == opened), "%s came at %s (firing: %t)", n.ID, clock(n.At), firing)
			firing = n.Kind != closed
		}
	}
}

func alertsDelivered(r *record, v *verdict) {
	heard := taken(r)
	for _, a := range r.Alerts {
		notices := heard[a.ID]
		v.expect(len(notices) > 0 && (notices[len(notices)-1].Kind == closed) == a.Closed, "alert %d (closed: %t) was told in %d notices", a.ID, a.Closed, len(notices))
	}
	for _, e := range r.Events {
		if isOldAndFinal(&e) && e.Reported >= 2*alertPaths {
			v.expect(slices.ContainsFunc(r.Alerts, func(a alertRead) bool { return a.Event == e.ID }), "event %d moved %d paths and has no alert", e.ID, e.Reported)
		}
	}
}
