package gate_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestACertificateIsSignedByAMemberThatTheProberWasNotGiven(t *testing.T) {
	c := start(t, 3)
	token, line := c.token("join", api.Role_ROLE_JOIN), link.NewProber(c.Addresses[:1], must(c.enrol("ams", "", c.token("first", api.Role_ROLE_JOIN))).Net)
	servertest.Await(t, "a reply", func() bool {
		return only(line.Sync(t.Context(), &probe.SyncRequest{Version: probe.Version, VP: "ams", Process: probe.Process{Nonce: 1}})) == nil
	})
	c.Stop(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(enrol.Open(ctx, enrol.Config{
		VP: "fra", File: filepath.Join(t.TempDir(), "identity.pem"), JoinToken: token,
		Servers: c.Addresses[:1], Members: line.Members, Log: slog.New(slog.DiscardHandler),
	}))
}
