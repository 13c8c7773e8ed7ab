package client_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// Backup sends the server's name for each page.
func (f *fake) Backup(ctx context.Context, _ *api.BackupRequest, out *connect.ServerStream[api.BackupChunk]) error {
	for i := range pages {
		if f.unready || f.breakAfter > 0 && i >= f.breakAfter {
			return connect.NewError(connect.CodeUnavailable, errors.New("not ready"))
		}
		if i == 1 && f.loses.Add(-1) >= 0 {
			return connect.NewError(connect.CodeUnavailable, errors.New("a shard's holder has died"))
		}
		if f.stallAfter > 0 && i >= f.stallAfter {
			<-ctx.Done()
			return ctx.Err()
		}
		if err := out.Send(&api.BackupChunk{Data: []byte(f.name)}); err != nil {
			return err
		}
	}
	return nil
}

func TestABackupTurnsToAnotherServerOrFails(t *testing.T) {
	for name, c := range map[string]struct {
		first        *fake
		startsAfresh bool
		want         string
	}{
		"the first is leaving":    {first: &fake{unready: true}, want: "bbbbbb"},
		"it breaks":               {first: &fake{breakAfter: 2}, startsAfresh: true, want: "bbbbbb"},
		"it freezes":              {first: &fake{stallAfter: 2}, startsAfresh: true, want: "bbbbbb"},
		"it freezes, into a pipe": {first: &fake{stallAfter: 2}, want: "aa"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c.first.name = "a"
				var file strings.Builder
				err := cluster(t, c.first, &fake{name: "b"}).TakeBackup(t.Context(), c.startsAfresh, func(write func(io.Writer) error) error {
					if c.startsAfresh {
						file.Reset()
					}
					return write(&file)
				})
				if whole := len(c.want) == pages; file.String() != c.want || whole != (err == nil) {
					t.Errorf("it wrote %q, and returned %v", file.String(), err)
				}
			})
		})
	}
}

func TestABackupStartsAgainAtItsOnlyServerButNotForEver(t *testing.T) {
	for losses, want := range map[int32]string{1: "aaaaaa", 100: "a"} {
		synctest.Test(t, func(t *testing.T) {
			only := &fake{name: "a"}
			only.loses.Store(losses)
			var file strings.Builder
			err := cluster(t, only).TakeBackup(t.Context(), true, func(write func(io.Writer) error) error {
				file.Reset()
				return write(&file)
			})
			if whole := len(want) == pages; file.String() != want || whole != (err == nil) {
				t.Errorf("it wrote %q, and returned %v", file.String(), err)
			}
		})
	}
}
