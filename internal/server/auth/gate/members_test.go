package gate_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// outlive has a prober learn the members from the first server, which then stops. It returns settings that name only that one.
func (c secured) outlive(file string) enrol.Config {
	line := link.NewProber(c.Addresses[:1], must(c.enrol("ams", file, c.token("first", api.Role_ROLE_JOIN))).Net)
	servertest.Await(c.t, "a reply", func() bool {
		return only(line.Sync(c.t.Context(), &probe.SyncRequest{Version: probe.Version, Brief: true, VP: "ams", Process: probe.Process{Nonce: 1}})) == nil
	})
	c.Stop(0)
	return enrol.Config{VP: "ams", File: file, Servers: c.Addresses[:1], Members: line.Members, Log: slog.New(slog.DiscardHandler)}
}

func TestACertificateIsSignedByAMemberThatTheProberWasNotGiven(t *testing.T) {
	c := start(t, 3)
	token, cfg := c.token("join", api.Role_ROLE_JOIN), c.outlive("")
	cfg.VP, cfg.File, cfg.JoinToken = "fra", filepath.Join(t.TempDir(), "identity.pem"), token
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(enrol.Open(ctx, cfg))
}

func TestACertificateIsRenewedByAMemberThatTheProberWasNotGiven(t *testing.T) {
	file := filepath.Join(t.TempDir(), "identity.pem")
	id := must(enrol.Open(t.Context(), start(t, 3).outlive(file)))
	before := string(must(os.ReadFile(file)))
	go id.Keep(t.Context())
	servertest.Await(t, "a new certificate", func() bool { return string(must(os.ReadFile(file))) != before })
}

func TestAServerWithNoQuorumRenewsNoCertificate(t *testing.T) {
	c := start(t, 3)
	id := must(c.enrol("ams", "", c.token("fleet", api.Role_ROLE_JOIN)))
	must(enrol.Renew.Call(t.Context(), id.Net, c.Addresses[0], &struct{}{}))
	c.Stop(1)
	c.Stop(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if only(enrol.Renew.Call(ctx, id.Net, c.Addresses[0], &struct{}{})) == nil {
		t.Error("it renewed one that the others may have revoked")
	}
}
