package gate_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func (c secured) backup() (file []byte) {
	stream := must(c.Client.Backup(c.t.Context(), &api.BackupRequest{}))
	for stream.Receive() {
		file = append(file, stream.Msg().GetData()...)
	}
	must(0, stream.Err())
	return file
}

func (c secured) restore(file []byte, keep bool) secured {
	c.Cluster = servertest.Plan(c.t, 1, server.Config{KeyFile: c.Config(0).KeyFile, Shards: 1, KeepCredentials: keep})
	must(0, server.Restore(c.Config(0), bytes.NewReader(file)))
	c.Run(0)
	c.AwaitReady()
	return c
}

func (c secured) refusedEverywhere(token, text string) {
	c.t.Helper()
	c.refused(only(c.as(token, 0).GetStatus(c.t.Context(), &api.GetStatusRequest{})), connect.CodeUnauthenticated, text)
	c.refused(only(c.as(token, 0).ListEvents(c.t.Context(), &api.ListEventsRequest{})), connect.CodeUnauthenticated, text)
}

func TestARestoreBringsNoRevokedCredentialBack(t *testing.T) {
	old, ctx := start(t, 1), t.Context()
	alice, join := old.token("alice", api.Role_ROLE_ADMIN), old.token("join", api.Role_ROLE_JOIN)
	identity := filepath.Join(t.TempDir(), "identity.pem")
	stolen := must(old.enrol("ams", identity, join))
	file := old.backup()
	later := old.token("later", api.Role_ROLE_READ)
	for _, name := range []string{"alice", "join", "later", "initial"} {
		must(old.Client.RevokeToken(ctx, &api.RevokeRequest{Name: name}))
	}
	must(old.Client.RevokeProber(ctx, &api.RevokeRequest{Name: "ams"}))

	old.Stop(0)
	c := old.restore(file, false)
	wantAllEnded := func(c secured) {
		for _, token := range []string{alice, later, old.key.FirstToken()} {
			c.refusedEverywhere(token, "before the cluster was restored")
		}
		c.refused(only(c.enrol("fra", "", join)), connect.CodeUnauthenticated, "before the cluster was restored")
		c.refused(c.sync(stolen.Net, "ams"), connect.CodeUnauthenticated, "before the cluster was restored")
	}
	wantAllEnded(c)
	if list := must(c.Client.ListCredentials(ctx, &api.ListCredentialsRequest{})); len(list.GetTokens())+len(list.GetProbers()) > 0 {
		t.Errorf("credentials are listed: %v", list)
	}

	// Keeping a later backup's credentials does not revive those that had ended before it.
	fresh := c.token("alice", api.Role_ROLE_ADMIN)
	second := c.backup()
	c.Stop(0)
	c = c.restore(second, true)
	wantAllEnded(c)
	must(c.as(fresh, 0).ListEvents(ctx, &api.ListEventsRequest{}))
	must(0, c.sync(must(c.enrol("ams", "", c.token("join", api.Role_ROLE_JOIN))).Net, "ams"))

	kept := old.restore(file, true)
	must(kept.as(alice, 0).ListEvents(ctx, &api.ListEventsRequest{}))
	must(0, kept.sync(stolen.Net, "ams"))
	kept.refusedEverywhere(later, "no longer on record")
}
