// Package examples_test runs the examples.
package examples_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestFollowPrintsTheWeekAndGoesOnFromItsCursor(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil || testing.Short() {
		t.Skip("it needs python3, and waits for an event")
	}
	c, cursor := servertest.Start(t, 1, server.Config{}), filepath.Join(t.TempDir(), "cursor")
	network, base := c.Probe("ams", "fra"), "http://"+c.Addresses[0]
	await := func(status api.EventStatus) {
		servertest.Await(t, status.String(), func() bool {
			res, _ := c.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: 1})
			return res.GetEvent().GetStatus() == status && res.GetEvent().GetTally().GetReported() > 0
		})
	}
	run := func(want string) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		cmd := exec.CommandContext(ctx, "python3", "-B", "follow.py", base, "--cursor", cursor)
		cmd.Stderr, cmd.Env = t.Output(), append(os.Environ(), "no_proxy=*")
		out, errPipe := cmd.StdoutPipe()
		if err := cmp.Or(errPipe, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewReader(out)
		week, _ := lines.ReadString('\n')
		event, _ := lines.ReadString('\n')
		if !strings.HasPrefix(week, "This week") || !strings.HasPrefix(event, "Event 1: ") || !strings.Contains(event, want) {
			t.Fatalf("got %q and %q, want %q", week, event, want)
		}
		servertest.Await(t, "the cursor", func() bool {
			_, err := os.Stat(cursor)
			return err == nil
		})
		stop()
		_ = cmd.Wait() // it was killed
	}
	network.WestDown.Store(true)
	await(api.EventStatus_EVENT_STATUS_OPEN)
	run("going on")
	network.WestDown.Store(false)
	await(api.EventStatus_EVENT_STATUS_UNDONE)
	run("over after")

	for _, query := range []string{"cursor=nonsense", "effect=true"} {
		res, err := http.Get(base + "/events?" + query)
		if err != nil || res.Body.Close() != nil || res.StatusCode != http.StatusBadRequest {
			t.Errorf("%s: %v, %v", query, res, err)
		}
	}
}

func TestTheTemplatesMakeWhatSlackAndPagerDutyTake(t *testing.T) {
	bodies := make(chan string, 1)
	mock := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var body any
		_ = json.NewDecoder(r.Body).Decode(&body) // the comparison fails too
		bodies <- fmt.Sprint(body)
	}))
	defer mock.Close()
	load := func(file string) ([]*notify.Receiver, error) {
		return notify.Load(alert.Config{Receivers: []alert.Receiver{{Name: "r", Webhook: mock.URL, TemplateFile: file}}})
	}
	cutOff := &api.Alert{Id: 12, Description: &api.Description{All: &api.Impact{Unreachable: 3}}}
	for _, c := range []struct {
		file   string
		notice *api.Notice
		want   string
	}{
		{"slack.tmpl", &api.Notice{Summary: `"a" <!channel>`, Url: "u"}, `text:"a" &lt;!channel&gt;\nu`},
		{"pagerduty.tmpl", &api.Notice{Kind: api.NoticeKind_NOTICE_KIND_OPENED, Alert: cutOff}, "dedup_key:changewatch-12 event_action:trigger .*severity:critical"},
		{"pagerduty.tmpl", &api.Notice{Kind: api.NoticeKind_NOTICE_KIND_CLOSED, Alert: cutOff}, "dedup_key:changewatch-12 event_action:resolve"},
		{"pagerduty.tmpl", &api.Notice{Id: "m", Summary: "9 notices", Missed: &api.Missed{}}, "dedup_key:changewatch-m event_action:trigger .*summary:9 notices"},
		{"pagerduty.tmpl", &api.Notice{Alert: cutOff, Severity: new("info")}, "severity:info"},
		{"pagerduty.tmpl", &api.Notice{Alert: cutOff, Severity: new("P1")}, "severity:critical"},
		{"pagerduty.tmpl", &api.Notice{Degradation: &api.Degradation{}, Severity: new("critical")}, "severity:critical"},
		{"pagerduty.tmpl", &api.Notice{Degradation: &api.Degradation{}}, "severity:warning"},
		{"pagerduty.tmpl", &api.Notice{Window: &api.Window{}}, "^$"},
	} {
		receivers, err := load(c.file)
		if err == nil {
			err = receivers[0].Send(t.Context(), time.Now(), "id", c.notice)
		}
		got := ""
		if len(bodies) > 0 {
			got = <-bodies
		}
		var wantErr error
		if c.want == "^$" {
			wantErr = notify.ErrNothingToSend
		}
		if !errors.Is(err, wantErr) || !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("%s: got %q, want %q: %v", c.file, got, c.want, err)
		}
	}
	for _, wrong := range []string{`{"text": "{{.summary}}"}`, `{{json .title}}`, `{{json .alert.id}}`, `{{`} {
		file := filepath.Join(t.TempDir(), "wrong")
		if err := os.WriteFile(file, []byte(wrong), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := load(file); err == nil {
			t.Errorf("%s was taken", wrong)
		}
	}
}
