package metrics_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func scrape(address string) string {
	res, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return err.Error()
	}
	defer res.Body.Close()
	return string(must(io.ReadAll(res.Body)))
}

func await(t *testing.T, address, line string) (text string) {
	servertest.Await(t, line, func() bool {
		text = scrape(address)
		return strings.Contains(text, "\n"+line+"\n")
	})
	return text
}

func promtool(t *testing.T, input string, args ...string) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	cmd := exec.Command("promtool", args...)
	cmd.Dir, cmd.Stdin = "../../../packaging/prometheus", strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestAProberThatIsHeardButDeliversNothingIsNoticed(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", `a "b"\`)
	must(c.Client.Trace(ctx, &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}))
	await(t, c.Addresses[0], `changewatch_vp_troubled{vp="ams"} 0`)
	network.Mute.Store(route.VP("ams"), true)

	text := await(t, c.Addresses[0], `changewatch_vp_troubled{vp="ams"} 1`)
	if !strings.Contains(text, `changewatch_vp_online{vp="ams"} 1`) || !regexp.MustCompile(`result_age_seconds\{vp="ams"\} [3-9]\d`).MatchString(text) {
		t.Errorf("the metrics do not show it as heard and idle:\n%s", text)
	}
	if problems := must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetProblems(); !strings.Contains(fmt.Sprint(problems), "ams: it is heard, but delivers no results") {
		t.Errorf("status says %v", problems)
	}
	path := must(c.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}))
	if age := path.GetAsOf().AsTime().Sub(path.GetCheckedAt().AsTime()); age.Seconds() < 30 {
		t.Errorf("its route claims to have been checked %v ago", age)
	}
	t.Run("promtool", func(t *testing.T) { promtool(t, text, "check", "metrics") })
}

func TestAServerWithoutAQuorumReportsOnlyOnItself(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	await(t, c.Addresses[0], "changewatch_paths 0")
	c.Stop(1)
	c.Stop(2)
	if text := await(t, c.Addresses[0], "changewatch_ready 0"); strings.Contains(text, "changewatch_paths") {
		t.Errorf("it vouches for the cluster:\n%s", text)
	}
}

func TestTheRulesAndTheDashboardAreSound(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(must(os.ReadFile("../../../packaging/grafana.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels: ", err)
	}
	queries := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries += fmt.Sprintf("  - {record: panel%d, expr: %q}\n", i, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	source := string(must(os.ReadFile("metrics.go"))) + string(must(os.ReadFile("cluster.go")))
	used := queries + string(must(os.ReadFile("../../../packaging/prometheus/alerts.yml")))
	for _, match := range regexp.MustCompile(`changewatch_(\w+?)(_bucket)?\b`).FindAllStringSubmatch(used, -1) {
		if !regexp.MustCompile(`"(changewatch_)?` + match[1] + `"`).MatchString(source) {
			t.Errorf("there is no metric %s", match[0])
		}
	}
	file := filepath.Join(t.TempDir(), "dashboard.yml")
	if err := os.WriteFile(file, []byte(queries), 0o600); err != nil {
		t.Fatal(err)
	}
	promtool(t, "", "check", "rules", file, "alerts.yml")
	promtool(t, "", "test", "rules", "alerts_test.yml")
	promtool(t, "", "check", "config", "--syntax-only", "scrape.yml")
}
