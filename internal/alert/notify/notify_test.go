package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/loopback"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func load(t *testing.T, r alert.Receiver) *Receiver {
	receivers, err := Load(alert.Config{Receivers: []alert.Receiver{r}})
	if err != nil {
		t.Fatal(err)
	}
	return receivers[0]
}

// exampleSecret and the signature below are the example that the Standard Webhooks libraries test with.
const exampleSecret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

func TestSignatureIsThatOfStandardWebhooks(t *testing.T) {
	r := load(t, alert.Receiver{Name: "a", Webhook: "http://127.0.0.1/", SecretFile: file(t, "\ufeff"+exampleSecret+"\r\n")})
	got := sign(r.key, "msg_p5jXN8AQM9LWM0D4loKWxJek", time.Unix(1614265330, 0), []byte(`{"test": 2432232314}`))
	if want := "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFailuresAreFailuresAndTellNoSecret(t *testing.T) {
	_, err := Load(alert.Config{Receivers: []alert.Receiver{{Name: "a", Webhook: "http://127.0.0.1/", SecretFile: file(t, "hunter22")}}})
	if err == nil || strings.Contains(err.Error(), "hunter22") {
		t.Errorf("a short secret: %v", err)
	}
	moved := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/login" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}))
	r := load(t, alert.Receiver{Name: "a", Webhook: moved.URL + "/hunter22", SecretFile: file(t, exampleSecret)})
	if err := r.Send(t.Context(), time.Now(), "id", &api.Notice{}); !errors.Is(err, Refusal(http.StatusFound)) {
		t.Errorf("a redirect: %v", err)
	}
	moved.Close()
	if err := r.Send(t.Context(), time.Now(), "id", &api.Notice{}); err == nil || strings.Contains(err.Error(), "hunter22") {
		t.Errorf("a closed port: %v", err)
	}
}

// heard is what Alertmanager passes on to its own webhook.
type heard struct {
	Status string
	Alerts []struct {
		Labels, Annotations       map[string]string
		Fingerprint, GeneratorURL string
	}
}

func startAlertmanager(t *testing.T) (address string, notifications <-chan heard) {
	program, err := exec.LookPath("prometheus-alertmanager")
	if err != nil {
		t.Skip("Debian's prometheus-alertmanager is not installed")
	}
	out := make(chan heard, 16)
	sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var h heard
		if err := json.NewDecoder(r.Body).Decode(&h); err != nil {
			t.Error(err)
		}
		out <- h
	}))
	t.Cleanup(sink.Close)
	address, claim, err := loopback.Claim()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { claim.Close() })
	config := file(t, fmt.Sprintf(`
route: {receiver: sink, group_by: [event], group_wait: 0s, group_interval: 1s}
receivers: [{name: sink, webhook_configs: [{url: %q}]}]`, sink.URL))
	cmd := exec.CommandContext(t.Context(), program, "--config.file", config, "--storage.path", t.TempDir(),
		"--web.listen-address", address, "--cluster.listen-address=")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed with the test's context
	return "http://" + address, out
}

func TestRealAlertmanagerTellsOfOneFiringAndOneResolution(t *testing.T) {
	address, notifications := startAlertmanager(t)
	r := load(t, alert.Receiver{Name: "am", Alertmanager: address})
	cfg := alert.Config{
		PageURL: "http://127.0.0.1:7400", Hold: new(time.Duration(0)), Receivers: []alert.Receiver{r.Receiver},
		Rules: []alert.Rule{{Name: "big", MinPaths: 1, AlertLabels: map[string]string{"team": "noc"}}},
	}
	state, e := &alert.State{}, &api.Event{Id: 7, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN}
	post := func(paths uint32) {
		time.Sleep(2 * time.Millisecond) // a look in the same millisecond as the last is taken for a repeat
		// The cluster's clock is an hour ahead, which must not keep the alert from firing or from resolving.
		now := route.TimeOf(time.Now().Add(time.Hour))
		d := &api.Description{AsOf: wire.Stamp(now.Add(-time.Minute)), Event: e, All: &api.Impact{Paths: paths}}
		state.Advance(cfg, &alert.Look{At: now, Events: []*alert.Sight{{Event: e, Rules: []string{"big"}, Description: d}}})
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			if err := r.Post(t.Context(), now, now.Std().Add(-time.Hour), r.Alerts(cfg, state, now)); err == nil {
				state.Posted(r.Name, state, now)
				return
			} else if errors.As(err, new(Refusal)) || time.Since(began) > time.Minute {
				t.Fatal(err)
			}
		}
	}
	next := func(status string) heard {
		select {
		case h := <-notifications:
			if h.Status != status || len(h.Alerts) != 1 {
				t.Fatalf("Alertmanager says %+v, want one alert that is %s", h, status)
			}
			return h
		case <-time.After(time.Minute):
			t.Fatalf("Alertmanager never said %s", status)
			return heard{}
		}
	}
	post(100_000)
	fired := next("firing").Alerts[0]
	for paths := range uint32(3) { // repeats, with new figures, span more than one group_interval
		time.Sleep(600 * time.Millisecond)
		post(300_000 + paths)
	}
	e.Status, e.ClosedAt, e.BeganAt = api.EventStatus_EVENT_STATUS_UNDONE, wire.Stamp(2), wire.Stamp(1)
	post(400_000)
	resolved := next("resolved").Alerts[0]

	if got := fmt.Sprint(fired.Labels); got != "map[alertname:RoutingEvent event:7 rule:big severity:warning team:noc]" {
		t.Errorf("the labels are %s", got)
	}
	if fired.Annotations["summary"] != "Event 7: 100,000 paths rerouted" || fired.GeneratorURL != "http://127.0.0.1:7400/#/event/7" {
		t.Errorf("it fired as %+v", fired)
	}
	if resolved.Fingerprint != fired.Fingerprint || !strings.Contains(resolved.Annotations["summary"], "undone") {
		t.Errorf("it resolved as %+v", resolved)
	}
}

func TestAMistakeInATemplatesRangeIsRefusedAtTheLoad(t *testing.T) {
	for item, good := range map[string]bool{
		`{{if $i}},{{end}}{{json .name}}`: true, `{{if $i}},{{end}}{{json .title}}`: false, `{{json .name}},`: false, `{{json .name}}`: false,
	} {
		_, err := loadTemplate(file(t, `{{with .alert}}[{{range $i, $o := .description.origins}}`+item+`{{end}}]{{end}}`))
		if (err == nil) != good {
			t.Errorf("%s: %v", item, err)
		}
	}
}
