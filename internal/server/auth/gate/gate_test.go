package gate_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// secured is a cluster with a key.
type secured struct {
	*servertest.Cluster
	t   *testing.T
	key *auth.Key
}

func newKey(t testing.TB) (key *auth.Key, file string) {
	key, file = auth.NewKey(), filepath.Join(t.TempDir(), "cluster.key")
	if err := os.WriteFile(file, key.PEM(), 0o600); err != nil {
		t.Fatal(err)
	}
	return key, file
}

func start(t *testing.T, servers int) secured {
	t.Parallel()
	return startAnother(t, servers)
}

func startAnother(t *testing.T, servers int) secured {
	key, file := newKey(t)
	return secured{servertest.Start(t, servers, server.Config{KeyFile: file, Shards: 1}), t, key}
}

func (c secured) token(name string, role api.Role, vps ...string) string {
	return must(c.Client.CreateToken(c.t.Context(), &api.CreateTokenRequest{Name: name, Role: role, VantagePoints: vps, RequestId: name})).GetSecret()
}

func (c secured) as(token string, server int) *client.Client {
	return must(client.New(c.Addresses[server:server+1], client.Options{Token: token}))
}

func (c secured) enrol(vp route.VP, file, token string) (*enrol.Identity, error) {
	if file == "" {
		file = filepath.Join(c.t.TempDir(), "identity.pem")
	}
	return enrol.Open(c.t.Context(), enrol.Config{VP: vp, File: file, JoinToken: token, Servers: c.Addresses, Log: slog.New(slog.DiscardHandler)})
}

// sync returns the first answer that is not a redirect.
func (c secured) sync(net *link.Net, vp route.VP) (err error) {
	line, hello := link.NewProber(c.Addresses, net), lease.NewHolder(vp, probe.Process{Nonce: 1}, 0).Request(0)
	servertest.Await(c.t, "an answer", func() bool {
		_, err = line.Sync(c.t.Context(), &hello)
		return connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeDeadlineExceeded
	})
	return err
}

func (c secured) refused(err error, code connect.Code, text string) {
	c.t.Helper()
	if connect.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		c.t.Errorf("got %v, want %v and %q", err, code, text)
	}
}

func only[T any](_ T, err error) error { return err }

func status(net *link.Net, method, url string, header http.Header) int {
	req := must(http.NewRequest(method, url, nil))
	if req.Header = header; header.Get("Host") != "" {
		req.Host = header.Get("Host")
	}
	res, err := net.Do(req)
	if err != nil {
		panic(err)
	}
	defer res.Body.Close()
	_, _ = io.Copy(io.Discard, res.Body)
	return res.StatusCode
}

func TestEachCallerGetsOnlyItsOwnPaths(t *testing.T) {
	c := start(t, 1)
	// This is how curl and Prometheus connect.
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.key.AuthorityPEM())
	plain := link.New(&tls.Config{RootCAs: roots}, nil)
	join := c.token("join", api.Role_ROLE_JOIN)
	callers := []struct {
		name, token string
		net         *link.Net
	}{
		{"stranger", "", plain},
		{"foreigner", auth.NewKey().FirstToken(), plain},
		{"reader", c.token("reader", api.Role_ROLE_READ), plain},
		{"operator", c.token("operator", api.Role_ROLE_OPERATOR), plain},
		{"admin", c.key.FirstToken(), plain},
		{"joiner", join, plain},
		{"prober", "", must(c.enrol("ams", "", join)).Net},
		{"server", "", link.New(c.key.PeerTLS(), nil)},
	}
	const everyone = "stranger foreigner reader operator admin joiner prober server"
	allowed := map[string]string{
		"/": everyone, "/assets/app.js": everyone, "/healthz": everyone, "/readyz": everyone, "/metrics": "reader operator admin",
		api.ChangewatchGetStatusProcedure: "reader operator admin", api.ChangewatchGetRouteProcedure: "reader operator admin", api.ChangewatchWatchEventsProcedure: "reader operator admin",
		api.ChangewatchTraceProcedure: "operator admin", api.ChangewatchHintProcedure: "operator admin",
		api.ChangewatchSetWindowProcedure: "operator admin", api.ChangewatchEndWindowProcedure: "operator admin",
		api.ChangewatchSetNetworksProcedure: "admin", api.ChangewatchSyncDestinationsProcedure: "admin", api.ChangewatchUpdateExclusionsProcedure: "admin",
		api.ChangewatchBackupProcedure: "admin", api.ChangewatchSetPausedProcedure: "admin",
		api.AccessCreateTokenProcedure: "admin", api.AccessListCredentialsProcedure: "admin", "/debug/pprof/heap": "admin",
		string(enrol.Join): "joiner", string(enrol.Renew): "prober", string(link.Sync): "prober",
		"/peer/v3/CommitCatalog": "server", "/replica/v3/packets": "server", "/replica/v3/backup/0": "server", "/unlisted": "server",
		"/assets/../replica/v3/backup/0": "server",
	}
	for path, names := range allowed {
		for _, who := range callers {
			header := http.Header{}
			if who.token != "" {
				header.Set("Authorization", "Bearer "+who.token)
			}
			code := status(who.net, http.MethodPut, who.net.URL(c.Addresses[0], path), header)
			if in := code != http.StatusUnauthorized && code != http.StatusForbidden; in != slices.Contains(strings.Fields(names), who.name) {
				t.Errorf("%s asked for %s, and got %d", who.name, path, code)
			}
		}
	}
	if code := status(plain, http.MethodGet, plain.URL(c.Addresses[0], "/events"), http.Header{}); code != http.StatusUnauthorized {
		t.Errorf("a stranger asked for the events' lines, and got %d", code)
	}
	for _, lines := range []string{"/paths", "/membership"} {
		if code := status(plain, http.MethodGet, plain.URL(c.Addresses[0], lines), http.Header{}); code != http.StatusUnauthorized {
			t.Errorf("a stranger asked for %s, and got %d", lines, code)
		}
	}
	c.refused(only(c.as("", 0).GetStatus(t.Context(), &api.GetStatusRequest{})), connect.CodeUnauthenticated, "needs TLS and credentials")
	for _, other := range []link.Method[int, int]{"/peer/v1/Read", "/peer/v2/Read", "/peer/v4/Read"} {
		c.refused(only(other.Call(t.Context(), link.New(c.key.PeerTLS(), nil), c.Addresses[0], new(0))), connect.CodeFailedPrecondition, "only version 3")
	}
}

func TestARevokedTokenIsRefusedEvenByAServerThatMissedIt(t *testing.T) {
	c, ctx := start(t, 3), t.Context()
	token := c.token("alice", api.Role_ROLE_ADMIN)
	if again := c.token("alice", api.Role_ROLE_ADMIN); again != token {
		t.Error("a request that was sent twice made two tokens")
	}
	c.refused(only(c.Client.CreateToken(ctx, &api.CreateTokenRequest{Name: "alice", Role: api.Role_ROLE_READ})), connect.CodeAlreadyExists, "already")
	must(c.as(token, 2).ListEvents(ctx, &api.ListEventsRequest{}))
	stream := must(c.as(token, 0).FollowMembership(ctx, &api.MembershipRequest{}))
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}

	c.Stop(2)
	c.refused(only(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: "alcie"})), connect.CodeNotFound, "alcie")
	must(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: "alice"}))
	c.refused(only(c.as(token, 1).SetPaused(ctx, &api.SetPausedRequest{Paused: true})), connect.CodeUnauthenticated, "revoked")
	for stream.Receive() { // it must end
	}
	c.Run(2)
	servertest.Await(t, "the server to catch up", func() bool {
		_, err := c.as(token, 2).ListEvents(ctx, &api.ListEventsRequest{})
		if err == nil {
			t.Fatal("it took the token")
		}
		return connect.CodeOf(err) == connect.CodeUnauthenticated
	})

	// The name may be used again, and the old token stays dead.
	fresh := must(c.Client.CreateToken(ctx, &api.CreateTokenRequest{Name: "alice", Role: api.Role_ROLE_ADMIN, RequestId: "second"})).GetSecret()
	must(c.as(fresh, 1).RevokeToken(ctx, &api.RevokeRequest{Name: auth.InitialToken}))
	c.refused(only(c.as(token, 1).GetStatus(ctx, &api.GetStatusRequest{})), connect.CodeUnauthenticated, "revoked")
	c.refused(only(c.as(c.key.FirstToken(), 1).Hint(ctx, &api.HintRequest{Asn: 1})), connect.CodeUnauthenticated, "revoked")

	// An operator can still see what is wrong when there is no quorum, from a server that has lost its disk.
	for i := range 3 {
		c.Stop(i)
	}
	if err := os.RemoveAll(c.Config(0).Dir); err != nil {
		t.Fatal(err)
	}
	c.Run(0)
	if s := must(c.as(fresh, 0).GetStatus(ctx, &api.GetStatusRequest{})); s.GetReady() || len(s.GetProblems()) == 0 {
		t.Errorf("the status is %v", s)
	}
}

func TestAProberEnrolsRenewsAndIsRevoked(t *testing.T) {
	c, ctx := start(t, 3), t.Context()
	fleet, early := c.token("fleet", api.Role_ROLE_JOIN), c.token("early", api.Role_ROLE_JOIN, "ams")
	brief := must(c.Client.CreateToken(ctx, &api.CreateTokenRequest{Name: "brief", Role: api.Role_ROLE_JOIN, Lifetime: durationpb.New(time.Millisecond)}))
	file := filepath.Join(t.TempDir(), "identity.pem")
	ams := must(c.enrol("ams", file, fleet))
	if err := c.sync(ams.Net, "ams"); err != nil {
		t.Fatal(err)
	}
	c.refused(c.sync(ams.Net, "fra"), connect.CodePermissionDenied, `may not speak for "fra"`)
	c.refused(only(c.enrol("ams", "", fleet)), connect.CodePermissionDenied, "enrolled before")
	c.refused(only(c.enrol("fra", "", early)), connect.CodePermissionDenied, "does not name")
	c.refused(only(c.enrol("fra", "", brief.GetSecret())), connect.CodeUnauthenticated, "expired")
	c.refused(only(c.enrol("fra", "", c.key.FirstToken())), connect.CodePermissionDenied, "join token")
	c.refused(only(c.enrol("fra", file, "")), connect.CodeUnknown, `identity of vantage point "ams"`)

	// restart runs a prober until it has replaced its certificate.
	restart := func(token string) *enrol.Identity {
		before, id := string(must(os.ReadFile(file))), must(c.enrol("ams", file, token))
		running, stop := context.WithCancel(ctx)
		defer stop()
		go id.Keep(running)
		servertest.Await(t, "a new certificate", func() bool { return string(must(os.ReadFile(file))) != before })
		if err := c.sync(id.Net, "ams"); err != nil {
			t.Fatal(err)
		}
		return id
	}
	ams = restart("")

	pair := must(tls.LoadX509KeyPair(file, file))
	pair.Certificate, pair.Leaf = must(c.key.ProberChain("ams", pair.Leaf.PublicKey, time.Now().Add(-auth.ProberLife-time.Hour))), nil
	old := c.key.Pin().TLS()
	old.Certificates = []tls.Certificate{pair}
	c.refused(c.sync(link.New(old, nil), "ams"), connect.CodeUnauthenticated, "expired")

	// Its connection is still open.
	must(c.Client.RevokeProber(ctx, &api.RevokeRequest{Name: "ams"}))
	servertest.Await(t, "the prober to be refused", func() bool { return connect.CodeOf(c.sync(ams.Net, "ams")) == connect.CodeUnauthenticated })
	c.refused(only(c.enrol("ams", "", fleet)), connect.CodePermissionDenied, "enrolled before")
	c.refused(only(c.enrol("ams", "", early)), connect.CodePermissionDenied, "revoked after")

	c.Stop(0) // the rest have both heard of the revocation once they have made the token
	c.Addresses = c.Addresses[1:]
	restart(c.token("late", api.Role_ROLE_JOIN, "ams"))
	c.refused(c.sync(ams.Net, "ams"), connect.CodeUnauthenticated, "revoked or replaced")
}

func TestAStandingTokenBringsItsOwnProberBackAndDisplacesNone(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a name to fall vacant")
	}
	c := start(t, 1)
	req := &api.CreateTokenRequest{Name: "ams", Role: api.Role_ROLE_JOIN, Standing: true}
	c.refused(only(c.Client.CreateToken(t.Context(), req)), connect.CodeInvalidArgument, "exactly one")
	req.VantagePoints = []string{"ams"}
	token := must(c.Client.CreateToken(t.Context(), req))
	c.refused(only(c.enrol("fra", "", token.GetSecret())), connect.CodePermissionDenied, "does not name")

	began := time.Now()
	first, second := must(c.enrol("ams", "", token.GetSecret())), must(c.enrol("ams", "", token.GetSecret()))
	if err := c.sync(second.Net, "ams"); err != nil || time.Since(began) < 10*time.Second || token.GetToken().GetExpiresAt() != nil {
		t.Errorf("after %v, with %v: %v", time.Since(began), token.GetToken(), err)
	}
	c.refused(c.sync(first.Net, "ams"), connect.CodeUnauthenticated, "revoked or replaced")
	must(c.enrol("ams", "", c.token("successor", api.Role_ROLE_JOIN, "ams")))
	c.refused(only(c.enrol("ams", "", token.GetSecret())), connect.CodePermissionDenied, "given to another prober")
}

func TestANewKeyKeepsTheDataAndEndsAllCredentials(t *testing.T) {
	c, ctx := start(t, 1), t.Context()
	reader, file := c.token("reader", api.Role_ROLE_READ), filepath.Join(t.TempDir(), "identity.pem")
	must(c.enrol("ams", file, c.token("fleet", api.Role_ROLE_JOIN)))
	must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: []string{"192.0.2.0/24"}}))
	must(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: auth.InitialToken}))
	c.Stop(0)
	key := auth.NewKey()
	if err := os.WriteFile(c.Config(0).KeyFile, key.PEM(), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Run(0)
	c.AwaitReady()
	c.Client = c.as(key.FirstToken(), 0)
	if list := must(c.Client.ListExclusions(ctx, &api.ListExclusionsRequest{})); len(list.GetPrefixes()) != 1 {
		t.Errorf("the exclusions are now %v", list)
	}
	c.refused(only(c.as(reader, 0).GetStatus(ctx, &api.GetStatusRequest{})), connect.CodeUnavailable, "does not hold this cluster's key")
	if list := must(c.Client.ListCredentials(ctx, &api.ListCredentialsRequest{})); len(list.GetTokens()) != 1 || len(list.GetProbers()) != 0 {
		t.Errorf("these are still listed: %v", list)
	}
	if err := c.sync(must(c.enrol("ams", file, c.token("fleet", api.Role_ROLE_JOIN))).Net, "ams"); err != nil {
		t.Error(err)
	}
}

func TestATokenOfAnotherKeyDoesNotCostAProberItsCertificate(t *testing.T) {
	home, other, file := start(t, 1), startAnother(t, 1), filepath.Join(t.TempDir(), "identity.pem")
	must(home.enrol("ams", file, home.token("fleet", api.Role_ROLE_JOIN)))
	if _, err := other.enrol("ams", file, other.token("only-lon", api.Role_ROLE_JOIN, "lon")); err == nil {
		t.Fatal("it enrolled with another vantage point's token")
	}
	if err := home.sync(must(home.enrol("ams", file, "")).Net, "ams"); err != nil {
		t.Error(err)
	}

	// It crashes once the other cluster has signed, and before it has saved that. Its name must not be taken by a key that is gone.
	before, token := filepath.Join(t.TempDir(), "identity.pem"), other.token("fleet", api.Role_ROLE_JOIN)
	for _, suffix := range []string{"", ".new"} {
		if err := os.WriteFile(before+suffix, must(os.ReadFile(file+suffix)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, file := range []string{file, before} {
		if err := other.sync(must(other.enrol("ams", file, token)).Net, "ams"); err != nil {
			t.Error(err)
		}
		if left := must(os.ReadDir(filepath.Dir(file))); len(left) != 1 {
			t.Errorf("it has left %v", left)
		}
	}
}

func TestAProberThatCannotSaveANewKeyDoesNotTakeItsNameWithIt(t *testing.T) {
	c, dir := start(t, 1), filepath.Join(t.TempDir(), "data")
	file := filepath.Join(dir, "identity.pem")
	must(0, os.Mkdir(dir, 0o700))
	must(c.enrol("ams", file, c.token("fleet", api.Role_ROLE_JOIN)))
	must(c.Client.RevokeProber(t.Context(), &api.RevokeRequest{Name: "ams"}))
	id := must(c.enrol("ams", file, c.token("late", api.Role_ROLE_JOIN, "ams")))
	running, stop := context.WithCancel(t.Context())
	id.Log = slog.New(slog.NewTextHandler(stopper(stop), &slog.HandlerOptions{Level: slog.LevelError}))
	must(0, os.RemoveAll(dir))
	must(0, os.WriteFile(dir, nil, 0o600))
	id.Keep(running) // until its first error
	c.refused(c.sync(id.Net, "ams"), connect.CodeUnauthenticated, "revoked or replaced")
}

type stopper func()

func (stop stopper) Write(line []byte) (int, error) {
	stop()
	return len(line), nil
}

// BenchmarkRead asks for a route from 16 clients at once.
func BenchmarkRead(b *testing.B) {
	_, file := newKey(b)
	for name, file := range map[string]string{"open": "", "secured": file} {
		c, ctx := servertest.Start(b, 3, server.Config{KeyFile: file}), b.Context()
		must(c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{VantagePoints: []string{"ams"}, Add: []*api.Destination{{Address: "192.0.2.1"}}}))
		token, _ := c.Client.CreateToken(ctx, &api.CreateTokenRequest{Name: "reader", Role: api.Role_ROLE_READ})
		reader := must(client.New(c.Addresses[:1], client.Options{Token: token.GetSecret()}))
		b.Run(name, func(b *testing.B) {
			var clients sync.WaitGroup
			for range 16 {
				clients.Go(func() {
					for range b.N/16 + 1 {
						must(reader.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "ams", Destination: "192.0.2.1"}))
					}
				})
			}
			clients.Wait()
		})
		for i := range c.Addresses {
			c.Stop(i)
		}
	}
}

func TestAnotherSiteCannotDriveALoopbackServer(t *testing.T) {
	t.Parallel()
	address, net := servertest.Start(t, 1, server.Config{Shards: 1}).Addresses[0], link.New(nil, nil)
	const pause = api.ChangewatchSetPausedProcedure
	for _, c := range []struct {
		what, method, path string
		header             http.Header
		refused            bool
	}{
		{"a program", http.MethodPost, pause, http.Header{}, false},
		{"our page", http.MethodPost, pause, http.Header{"Origin": {"http://" + address}, "Sec-Fetch-Site": {"same-origin"}}, false},
		{"our page through a tunnel", http.MethodPost, pause, http.Header{"Host": {"localhost:9"}, "Origin": {"http://localhost:9"}}, false},
		{"a link in an alert", http.MethodGet, "/", http.Header{"Sec-Fetch-Site": {"cross-site"}}, false},
		{"another site", http.MethodPost, pause, http.Header{"Origin": {"https://example.com"}}, true},
		{"another port", http.MethodPost, pause, http.Header{"Origin": {"http://127.0.0.1:9"}, "Sec-Fetch-Site": {"same-site"}}, true},
		{"a sandboxed frame", http.MethodPost, "/replica/v3/packets", http.Header{"Origin": {"null"}}, true},
		{"an image tag", http.MethodGet, "/replica/v3/backup/0", http.Header{"Sec-Fetch-Site": {"cross-site"}}, true},
		{"a rebound name", http.MethodPost, pause, http.Header{"Host": {"example.com:7400"}, "Origin": {"http://example.com:7400"}, "Sec-Fetch-Site": {"same-origin"}}, true},
	} {
		if code := status(net, c.method, net.URL(address, c.path), c.header); (code == http.StatusForbidden) != c.refused {
			t.Errorf("%s got %d", c.what, code)
		}
	}
}

func TestEachRevocationOfAProberEndsTheTokensFromBeforeIt(t *testing.T) {
	c := start(t, 1)
	must(c.enrol("ams", "", c.token("first", api.Role_ROLE_JOIN)))
	must(c.Client.RevokeProber(t.Context(), &api.RevokeRequest{Name: "ams"}))
	between := c.token("between", api.Role_ROLE_JOIN, "ams")
	must(c.Client.RevokeProber(t.Context(), &api.RevokeRequest{Name: "ams"}))
	c.refused(only(c.enrol("ams", "", between)), connect.CodePermissionDenied, "was revoked after")
}
