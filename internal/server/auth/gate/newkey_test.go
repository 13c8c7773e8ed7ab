package gate_test

import (
	"bytes"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAKeyThatCameAfterARestoreHasItsFirstToken(t *testing.T) {
	old, ctx := start(t, 1), t.Context()
	key, file := newKey(t)
	c := secured{servertest.Plan(t, 1, server.Config{KeyFile: file, Shards: 1}), t, key}
	restoring := c.Config(0)
	restoring.KeyFile = old.Config(0).KeyFile
	must(0, server.Restore(restoring, bytes.NewReader(old.backup())))
	c.Run(0)
	c.AwaitReady()

	list, err := c.as(key.FirstToken(), 0).ListCredentials(ctx, &api.ListCredentialsRequest{})
	if err != nil || len(list.GetTokens()) != 1 {
		t.Fatalf("the tokens are %v: %v", list.GetTokens(), err)
	}
	c.restore(c.backup(), false).refusedEverywhere(key.FirstToken(), "before the cluster was restored")
	must(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: "initial"}))
	c.refused(only(c.as(key.FirstToken(), 0).ListCredentials(ctx, &api.ListCredentialsRequest{})), connect.CodeUnauthenticated, "revoked")
}
