package oncall

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// gauged is a scene with one metered link, of 150 paths, and a catalog that has rows.
type gauged struct {
	*scene
	rows          *shard.MemRows
	slow, partial bool
}

func newGauged(t *testing.T, rules ...alert.Rule) *gauged {
	g := &gauged{scene: newScene(t, rules...), rows: shard.NewMemRows()}
	if err := g.catalog.Load(g.rows); err != nil {
		t.Fatal(err)
	}
	g.watcher.Host, g.now = g, g.now.Add(10*time.Second)
	return g
}

func (g *gauged) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	data, _ := codec.Marshal(e)
	out, err := g.catalog.Apply(data, g.rows)
	return new(out.(catalog.Outcome)), err
}

func (*gauged) CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return &api.CountPathsResponse{Paths: 150}, nil
}

func (g *gauged) ReadMeters(context.Context, func(int) *quality.Question) []*quality.Report {
	hop, _ := route.ParseAddr("192.0.2.7")
	tally := quality.Tally{Counts: [...]quality.Count{{Of: 50}, {Of: 50}}, Replies: 50, RTT: 50 * 7}
	r := &quality.Report{Whole: !g.partial, Labels: map[string]*quality.Tally{"customer=Acme": &tally}}
	if g.slow {
		tally.Counts[quality.Delay].Bad, tally.AddedSlow, tally.RTT = 50, 50*118, 50*125
		r.Witnesses = slices.Repeat([]quality.Witness{{Links: []uint32{0}, Bad: [...]uint32{10, 0}}}, 10)
	}
	r.All, r.Links = tally, []quality.Crossing{{Link: quality.Link{Hop: hop}, At: tally, Beyond: tally}}
	r.All.Add(&tally)
	return []*quality.Report{r}
}

// minutes has a new leader do each step twice.
func (g *gauged) minutes(n int) *gauged {
	g.t.Helper()
	for i := range 2 * n {
		g.now = g.now.Add(time.Duration(1-i%2) * time.Minute)
		if err := g.watcher.Store(g.t.Context(), g); err != nil {
			g.t.Fatal(err)
		}
		if err := (&crier{Meter: g.watcher.Meter, config: g.watcher.config}).step(g.t.Context()); err != nil {
			g.t.Fatal(err)
		}
	}
	return g
}

func (g *gauged) shows(req *api.GetQualityRequest, texts ...string) {
	g.t.Helper()
	res, err := g.watcher.GetQuality(g.t.Context(), req)
	var out strings.Builder
	show.Quality(&out, res)
	for _, text := range texts {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(out.String()), " "), text) {
			g.t.Errorf("%v does not show %q: %v\n%s", req, text, err, &out)
		}
	}
}

func TestWithNoRulesADegradationIsShownAndNobodyIsTold(t *testing.T) {
	sideBySide(t)
	g := newGauged(t)
	g.slow = true
	g.minutes(3).expect("")
	g.shows(&api.GetQualityRequest{}, "118.0 ms here")
}

func TestADegradationAlertsOnceAndEndsOnlyOnWholeMinutes(t *testing.T) {
	sideBySide(t)
	g := newGauged(t,
		alert.Rule{Name: "slow", MinDelay: 15 * time.Millisecond, MinPaths: 100, MinPercent: 0.005},
		alert.Rule{Name: "lossy", MinLoss: 5, MinPaths: 100, MinPercent: 0.005})
	manager, cfg := &notify.Receiver{Receiver: alert.Receiver{Name: "manager", Alertmanager: "x"}}, g.watcher.setup.Load()
	cfg.Receivers = append(cfg.Receivers, manager.Receiver)
	fires := func(want bool) {
		t.Helper()
		if posted := manager.Alerts(cfg.Config, g.state(), g.now); len(posted) != 1 || posted[0].Labels["rule"] != "slow" || posted[0].EndsAt.IsZero() != want {
			t.Errorf("Alertmanager is given %v", posted)
		}
	}
	g.minutes(1).expect("")
	g.slow = true
	if n := g.minutes(3).expect("degraded")[0]; n.GetSummary() != "118 ms of added delay on * > 192.0.2.7" || n.GetDegradation().GetPaths() != 150 {
		t.Errorf("the notice is %v", n)
	}
	g.slow, g.partial = false, true
	g.minutes(3).expect("degraded")
	fires(true)
	g.partial = false
	g.minutes(4).expect("degraded degradation_ended")
	fires(false)

	g.shows(&api.GetQualityRequest{Hop: "192.0.2.7"}, "Recovered from up to 118 ms", "125.0 ms 118.0 ms here - 100", "(part) * > 192.0.2.7 7.0 ms 0.0 ms", "on: 49.")
	g.shows(&api.GetQualityRequest{Label: "Customer=acme"}, "customer=Acme 125.0 ms 118.0 ms raised")
	g.shows(&api.GetQualityRequest{Until: wire.Stamp(g.now.Add(-8 * time.Minute))}, "118.0 ms here")
	g.now = g.now.Add(2 * time.Minute)
	g.shows(&api.GetQualityRequest{}, "No figures")
}

func TestRulesAndWindowsChooseAmongDegradations(t *testing.T) {
	sideBySide(t)
	g := newGauged(t,
		alert.Rule{Name: "events", MinPaths: 1}, alert.Rule{Name: "slower", MinDelay: 120 * time.Millisecond},
		alert.Rule{Name: "both", MinDelay: time.Millisecond, MinLoss: 1}, alert.Rule{Name: "larger", MinDelay: time.Millisecond, MinPaths: 151},
		alert.Rule{Name: "this", MinDelay: 118 * time.Millisecond, MinPercent: 100})
	_, err := g.watcher.ChangeAlerts(t.Context(), func(now route.Time, s *alert.State) error {
		return s.SetWindow(now, &api.SetWindowRequest{Window: &api.Window{Name: "work", Hops: []string{"192.0.2.4/30"}}, Length: durationpb.New(150 * time.Second)})
	})
	if g.slow = true; err != nil {
		t.Fatal(err)
	}
	g.minutes(3).expect("") // the third began within the window
	if rules := g.minutes(1).expect("degraded")[0].GetDegradation().GetRules(); !slices.Equal(rules, []string{"this"}) {
		t.Errorf("the rules that match are %v", rules)
	}
}

func TestFiguresAreKeptForAWeek(t *testing.T) {
	sideBySide(t)
	g := newGauged(t).minutes(1)
	then := &api.GetQualityRequest{Until: wire.Stamp(g.now)}
	g.now = g.now.Add(7*24*time.Hour - 2*time.Hour)
	g.minutes(100).shows(then, "7.0 ms")
	g.minutes(100).shows(then, "No figures")
}

func TestBadQuestionsAboutQualityAreRefused(t *testing.T) {
	sideBySide(t)
	g := newGauged(t).minutes(1)
	for _, req := range []*api.GetQualityRequest{
		{Hop: "nobody"}, {Label: "acme"}, {Hop: "192.0.2.7", Label: "a=b"}, {Since: wire.Stamp(g.now)}, {Top: 1001},
		{Hop: "192.0.2.7", Since: wire.Stamp(1)}, {Hop: "192.0.2.7", Since: wire.Stamp(g.now), Until: wire.Stamp(1)},
	} {
		if _, err := g.watcher.GetQuality(t.Context(), req); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v: %v", req, err)
		}
	}
}
