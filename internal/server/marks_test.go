package server_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestCursorsAndPageTokensEndAtARestore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	// Each call takes a token, and returns the next.
	calls := map[string]func(c *servertest.Cluster, token string) (string, error){
		"membership": func(c *servertest.Cluster, token string) (string, error) {
			update, err := c.Client.GetMembership(ctx, &api.MembershipRequest{Cursor: token})
			return update.GetCursor(), err
		},
		"watch": func(c *servertest.Cluster, token string) (string, error) {
			for news, err := range c.Client.Watch(ctx, &api.WatchEventsRequest{Cursor: token}) {
				return news.GetCursor(), err
			}
			return "", nil
		},
		"page": func(c *servertest.Cluster, token string) (string, error) {
			page, err := c.Client.ListExclusions(ctx, &api.ListExclusionsRequest{PageSize: 1, PageToken: token})
			return page.GetNextPageToken(), err
		},
	}
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	must(old.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: []string{"192.0.2.1", "192.0.2.3", "192.0.2.5"}}))
	var file bytes.Buffer
	must(0, old.Client.TakeBackup(ctx, false, func(write func(io.Writer) error) error { return write(&file) }))
	restored := servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(restored.Config(0), &file))
	restored.Run(0)
	restored.AwaitReady()

	for name, call := range calls {
		token := must(call(old, ""))
		must(call(old, token))
		unmarked, _, _ := strings.Cut(token, "~")
		for _, token := range []string{token, unmarked} {
			if _, err := call(restored, token); connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%s: the restored cluster answered %q with %v", name, token, err)
			}
		}
		must(call(restored, must(call(restored, ""))))
	}
}
