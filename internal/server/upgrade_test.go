package server_test

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ulikunitz/xz"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// released is a cluster as an earlier release left it. testdata/format*/make say what is in it.
type released struct {
	oldRelease
	t       *testing.T
	dir     string
	answers []answer
	// addresses leads from the name of each of its servers to what stands there now.
	addresses sync.Map
	clock     func() time.Time
}

type answer struct {
	Method   string
	Request  json.RawMessage
	Response map[string]any
}

var releasedNames = []string{"127.0.0.1:18711", "127.0.0.1:18712", "127.0.0.1:18713"}

// oldRelease is a directory of testdata, and the format that is stored in it.
type oldRelease struct {
	name   string
	format int
}

// releases are 0.1.0 to 0.5.0.
var releases = []oldRelease{{"format1", 1}, {"format2", 2}, {"format3", 3}, {"format3-version2", 3}, {"format3-version3", 3}}

func eachReleased(t *testing.T, test func(*testing.T, *released)) { eachOf(t, releases, test) }

func eachOf(t *testing.T, some []oldRelease, test func(*testing.T, *released)) {
	t.Parallel()
	for _, one := range some {
		t.Run(one.name, func(t *testing.T) { test(t, unpackReleased(t, one)) })
	}
}

func unpackReleased(t *testing.T, of oldRelease) *released {
	t.Parallel()
	r := &released{t: t, oldRelease: of, dir: t.TempDir()}
	files := tar.NewReader(must(xz.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join("testdata", of.name, "cluster.tar.xz")))))))
	for header, err := files.Next(); !errors.Is(err, io.EOF); header, err = files.Next() {
		if path := filepath.Join(r.dir, must(header, err).Name); header.Typeflag == tar.TypeDir {
			must(0, os.Mkdir(path, 0o750))
		} else {
			must(0, os.WriteFile(path, must(io.ReadAll(files)), 0o600))
		}
	}
	for line := range bytes.Lines(r.file("answers.jsonl")) {
		var a answer
		must(0, json.Unmarshal(line, &a))
		dropEstimates(a.Response)
		r.expectNews(a.Response)
		r.answers = append(r.answers, a)
	}
	for _, a := range r.answers { // the open event's earlier round shows its latest suspects
		if e, ok := a.Response["event"].(map[string]any); ok && e["id"] == openEvents(r.answers[0].Response)[0]["id"] {
			delete(e, "suspects")
		}
	}
	// Time goes on from where it was, so that the open event is still open.
	since := time.Since(asOf(r.answers[0].Response))
	r.clock = func() time.Time { return time.Now().Add(-since) }
	return r
}

// dropEstimates takes out an open event's cause and completeness, which whoever leads works out again.
func dropEstimates(response map[string]any) {
	for _, e := range openEvents(response) {
		delete(e, "suspects")
		delete(e["tally"].(map[string]any), "missing")
		delete(e["tally"].(map[string]any), "completeness")
	}
	alerts, _ := response["alerts"].([]any)
	for _, a := range alerts {
		if a := a.(map[string]any); a["closed_at"] == nil {
			delete(a, "summary")
			delete(a, "details")
			delete(a, "description")
		}
	}
}

// expectNews edits an earlier release's answer where this one's must differ: no prober has called it, and its alerts name the window that was open.
func (r *released) expectNews(response map[string]any) {
	vps, _ := response["vantage_points"].([]any)
	for _, vp := range vps {
		if vp, _ := vp.(map[string]any); vp["version"] != nil {
			vp["version"], vp["sources"], vp["packets"] = "", []any{}, ""
		}
	}
	alerts, _ := response["alerts"].([]any)
	for _, a := range alerts {
		if a := a.(map[string]any); a["details"] != nil && slices.Contains(releases[:3], r.oldRelease) {
			a["details"] = fmt.Sprint(a["details"], "\nPlanned work that is not known to explain it: CHG-1")
		}
	}
}

func unaudited(e map[string]any) bool { return e["tally"].(map[string]any)["audit"] == nil }

func openEvents(response map[string]any) (open []map[string]any) {
	events, _ := response["events"].([]any)
	for _, e := range append(events, response["event"]) {
		if e, _ := e.(map[string]any); e["status"] == api.EventStatus_EVENT_STATUS_OPEN.String() {
			open = append(open, e)
		}
	}
	return open
}

func (r *released) file(name string) []byte { return must(os.ReadFile(filepath.Join(r.dir, name))) }

func (r *released) config() server.Config {
	cfg := server.Config{Shards: 1, Budget: 40, WallClock: r.clock}
	if r.format >= 2 {
		cfg.Shards, cfg.Alerts = 2, alert.Config{
			Receivers: []alert.Receiver{{Name: "absent", Alertmanager: "http://" + servertest.FreeAddress(r.t)}},
			Rules:     []alert.Rule{{Name: "any", MinPaths: 5}, {Name: "cut-off", MinUnreachable: 2, Severity: "critical"}},
		}
	}
	return cfg
}

// restored starts three servers of this build from a backup.
func (r *released) restored(backup io.Reader, at int) *servertest.Cluster {
	c := servertest.Plan(r.t, 3, r.config())
	must(0, server.Restore(c.Config(at), backup))
	for i := range 3 {
		c.Run(i)
	}
	return c
}

// plan gives the three directories to servers of this build.
func (r *released) plan() *servertest.Cluster {
	cfg := r.config()
	cfg.Dial = func(ctx context.Context, network, name string) (net.Conn, error) {
		address, _ := r.addresses.Load(name)
		return (&net.Dialer{}).DialContext(ctx, network, address.(string))
	}
	c := servertest.Plan(r.t, 3, cfg)
	for i, name := range releasedNames {
		r.addresses.Store(name, c.Addresses[i])
		c.Configure(i, func(cfg *server.Config) {
			cfg.Dir, cfg.Advertise, cfg.Peers = filepath.Join(r.dir, fmt.Sprint("server", i+1)), name, releasedNames
		})
	}
	return c
}

// askAgain returns a server's first answer, read to its end. A busy server cuts a page short, and one that has stood still refuses.
func (a answer) askAgain(t *testing.T, address string) (response map[string]any) {
	servertest.Await(t, fmt.Sprintf("%s to answer %s %s", address, a.Method, a.Request), func() bool {
		res, err := http.Post("http://"+address+"/"+api.ChangewatchName+"/"+a.Method, "application/json", bytes.NewReader(a.Request))
		must(0, err)
		defer res.Body.Close()
		if res.StatusCode == http.StatusServiceUnavailable {
			return false
		}
		return must(true, json.NewDecoder(res.Body).Decode(&response))
	})
	dropSilentSites(response, asOf(a.Response))
	if token, _ := response["next_page_token"].(string); token != "" {
		var request map[string]any
		must(0, json.Unmarshal(a.Request, &request))
		request["page_token"], response["next_page_token"] = token, ""
		a.Request = must(json.Marshal(request))
		for key, value := range a.askAgain(t, address) {
			if rows, ok := value.([]any); ok {
				response[key] = append(response[key].([]any), rows...)
			}
		}
	}
	return response
}

// dropSilentSites takes out the alerts that the absent probers raise if a test lasts over a minute, each with the one notice that it owes.
func dropSilentSites(response map[string]any, since time.Time) {
	alerts, _ := response["alerts"].([]any)
	for i, a := range slices.Backward(alerts) {
		description, _ := a.(map[string]any)["description"].(map[string]any)
		opened, _ := time.Parse(time.RFC3339, fmt.Sprint(a.(map[string]any)["opened_at"]))
		if e, _ := description["event"].(map[string]any); e["id"] != "0" || opened.Before(since) {
			continue
		}
		alerts = slices.Delete(alerts, i, i+1)
		response["alerts"] = alerts
		response["backlogs"] = slices.DeleteFunc(response["backlogs"].([]any), func(b any) bool {
			backlog := b.(map[string]any)
			backlog["notices"] = backlog["notices"].(float64) - 1
			return backlog["notices"] == 0.0
		})
	}
}

// passing are the fields that may change with time or with no prober about.
var passing = []string{"as_of", "online", "problem", "probes", "probes_by_purpose", "current", "staleness", "watched"}

// lacks returns the first place at which got does not say what want does. It may say more.
func lacks(got, want any, at string) string {
	if text, ok := got.(string); ok && got != want { // no earlier release said whether a cause was sure
		got = strings.ReplaceAll(text, ", perhaps ", ", ")
	}
	switch want := want.(type) {
	case map[string]any:
		got, _ := got.(map[string]any)
		for key := range want {
			if where := lacks(got[key], want[key], at+"."+key); where != "" && !slices.Contains(passing, key) {
				return where
			}
		}
	case []any:
		got, _ := got.([]any)
		if len(got) != len(want) {
			return fmt.Sprintf("%s has %d items, not %d", at, len(got), len(want))
		}
		for i := range want {
			if where := lacks(got[i], want[i], fmt.Sprintf("%s[%d]", at, i)); where != "" {
				return where
			}
		}
	default:
		if got != want {
			return fmt.Sprintf("%s is %v, not %v", at, got, want)
		}
	}
	return ""
}

func differs(a, b any) string { return cmp.Or(lacks(a, b, ""), lacks(b, a, "")) }

func asOf(response map[string]any) time.Time {
	at, _ := time.Parse(time.RFC3339, fmt.Sprint(response["as_of"]))
	return at
}

// wantWhole wants every server to say all that the release said, and the same as the others in what is new.
func (r *released) wantWhole(c *servertest.Cluster) {
	r.t.Helper()
	c.AwaitReady()
	for _, a := range r.answers {
		ask := func(address string) map[string]any {
			var response map[string]any
			var where string
			// A leader withholds an open round's audit while the pool has been silent for some seconds.
			servertest.Await(r.t, "an open round's audit", func() bool {
				response = a.askAgain(r.t, address)
				where = lacks(response, a.Response, "")
				return !strings.Contains(where, ".tally.audit.") || !slices.ContainsFunc(openEvents(response), unaudited)
			})
			if where != "" {
				r.t.Fatalf("%s %s at %s: %s, in %.300s", a.Method, a.Request, address, where, must(json.Marshal(response)))
			}
			if watched, _ := response["watched"].(map[string]any); r.format < 3 && watched != nil && watched["share"] != 0.0 {
				r.t.Fatalf("%s %s at %s claims watching that no release recorded: %v", a.Method, a.Request, address, watched)
			}
			return response
		}
		for _, address := range c.Addresses[1:] {
			servertest.Await(r.t, fmt.Sprintf("the servers to agree on %s %s", a.Method, a.Request), func() bool {
				before, other, after := ask(c.Addresses[0]), ask(address), ask(c.Addresses[0])
				agree := differs(before, other) == ""
				// Reads are linearizable, so one between two equal answers must be equal to them. Only an open event's counts
				// may be from a moment before, and then as_of must say so.
				if !slices.IsSortedFunc([]time.Time{asOf(before), asOf(other), asOf(after)}, time.Time.Compare) {
					dropOpenCounts(before, other, after)
				} else {
					dropWithheldAudits(before, other, after)
				}
				if where := differs(before, other); where != "" && differs(before, after) == "" {
					r.t.Fatalf("%s %s differs between servers: %s, as of %v, %v and %v", a.Method, a.Request, where, before["as_of"], other["as_of"], after["as_of"])
				}
				return agree
			})
		}
	}
}

func dropOpenCounts(responses ...map[string]any) {
	for _, response := range responses {
		for _, e := range openEvents(response) {
			delete(e, "tally")
		}
	}
}

// dropWithheldAudits drops what rests on an open event's audit if some answers have that and some do not.
// It may be withheld for a moment, and so differ between two equal answers.
func dropWithheldAudits(responses ...map[string]any) {
	byID := map[any][]map[string]any{}
	for _, response := range responses {
		for _, e := range openEvents(response) {
			byID[e["id"]] = append(byID[e["id"]], e)
		}
	}
	for _, copies := range byID {
		if !slices.ContainsFunc(copies, func(e map[string]any) bool { return unaudited(e) != unaudited(copies[0]) }) {
			continue
		}
		for _, e := range copies {
			tally, _ := e["tally"].(map[string]any)
			for _, field := range []string{"audit", "completeness", "missing"} {
				delete(tally, field)
			}
		}
	}
}

func formatOf(dir string) int {
	d := must(disk.OpenToRead(vfs.Default, dir, slog.Default(), func(err error) { panic(err) }))
	defer d.Close()
	return must(store.ReadServer(d)).Format
}

func TestAnEarlierReleasesDirectoriesOpenWhole(t *testing.T) { eachReleased(t, directoriesOpenWhole) }

func TestTheLastReleasesDirectoriesOpenWholeAfterACleanStop(t *testing.T) {
	eachOf(t, releases[3:], func(t *testing.T, r *released) {
		r.dir = filepath.Join(r.dir, "stopped")
		directoriesOpenWhole(t, r)
	})
}

func directoriesOpenWhole(t *testing.T, r *released) {
	c := r.plan()
	for range 2 { // the second time, entries of this build follow the release's
		for i := range 3 {
			c.Run(i)
		}
		r.wantWhole(c)
		must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true, VantagePoints: []string{"vp1"}}))
		must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Remove: []string{"203.0.113.1"}}))
		r.wantWhole(c)
		for i := range 3 {
			c.Stop(i)
		}
	}
	if format := formatOf(c.Config(0).Dir); format != store.Format {
		t.Errorf("the directory has format %d, so the release would still open it", format)
	}
}

func TestAnEarlierReleasesBackupRestoresWhole(t *testing.T) {
	eachReleased(t, func(_ *testing.T, r *released) { r.wantWhole(r.restored(bytes.NewReader(r.file("backup")), 1)) })
}

func TestARollingUpgradeIsRefusedAndCanBeTakenBackOrFinished(t *testing.T) {
	eachOf(t, releases[:2], rollingUpgradeIsRefused)
}

func rollingUpgradeIsRefused(t *testing.T, r *released) {
	c := r.plan()
	// This is how the release answers any version of the protocol but its own.
	old := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.Contains(req.URL.Path, fmt.Sprintf("/v%d/", r.format)) {
			t.Errorf("the release was sent %s", req.URL.Path)
		}
		http.Error(w, `{"code":"failed_precondition","message":"it speaks only its own version of the protocol between servers"}`, http.StatusBadRequest)
	}))
	old.Config.Protocols = new(http.Protocols)
	old.Config.Protocols.SetUnencryptedHTTP2(true)
	old.Start()
	defer old.Close()
	r.addresses.Store(releasedNames[2], old.Listener.Addr().String())

	c.Run(0)
	c.Run(1)
	for _, address := range c.Addresses[:2] {
		cl := c.Dial(address)
		servertest.Await(t, "the refusal", func() bool {
			status, _ := cl.GetStatus(t.Context(), &api.GetStatusRequest{})
			return !status.GetReady() && strings.Contains(fmt.Sprint(status.GetProblems()), releasedNames[2]+" runs a release that cannot share")
		})
	}
	c.Stop(0)
	if format := formatOf(c.Config(0).Dir); format != r.format {
		t.Errorf("the directory has format %d, so the release cannot have it back", format)
	}

	r.addresses.Store(releasedNames[2], c.Addresses[2])
	c.Run(0)
	c.Run(2)
	r.wantWhole(c)
}

func TestResultsThatWereSpooledAtAnUpgradeAreSaved(t *testing.T) {
	r := unpackReleased(t, releases[1])
	c := r.plan()
	for i := range 3 {
		c.Run(i)
	}
	file, found, err := spool.Open(r.dir, "vp0", spool.DefaultLimit)
	defer must(file, err).Close()
	req := lease.NewHolder("vp0", probe.Process{Nonce: 1}, 0).Request(0)
	req.Batches = found.Batches
	line := link.NewProber(slices.Clone(releasedNames), link.New(nil, c.Config(0).Dial))
	servertest.Await(t, "every batch to be acknowledged", func() bool {
		reply, err := line.Sync(t.Context(), &req)
		return err == nil && len(reply.Acked) == len(req.Batches)
	})
	last := req.Batches[len(req.Batches)-1].Results[0].At.Std()
	servertest.Await(t, "the last result to show", func() bool {
		list, _ := c.Client.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{})
		return slices.ContainsFunc(list.GetVantagePoints(), func(vp *api.VantagePoint) bool {
			return vp.GetName() == "vp0" && !vp.GetResultAt().AsTime().Before(last)
		})
	})
}
