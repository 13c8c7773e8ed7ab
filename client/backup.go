package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// backupSilence outlasts a server's wait for its shards' leaders, before a backup and during one.
const backupSilence = 45 * time.Second

// TakeBackup gives save a function that writes a backup, from a server that is ready if any is.
// If that server fails, save is called again for another: while nothing has been written, or at any point if it can start afresh.
func (c *Client) TakeBackup(ctx context.Context, startsAfresh bool, save func(write func(io.Writer) error) error) error {
	from, untried := c, slices.Clone(c.pool.servers)
	var err error
	for tried := false; len(untried) > 0; tried = true {
		if ready, ok := c.firstReady(ctx, untried); ok {
			from = over(newPool(c.pool.net, []string{ready}, c.pool.token))
			untried = slices.DeleteFunc(untried, func(server string) bool { return server == ready })
		} else if tried {
			break
		}
		var written, broke bool
		err = save(func(w io.Writer) (err error) {
			written, broke, err = from.copyBackup(ctx, w)
			return err
		})
		if !broke || written && !startsAfresh || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (c *Client) firstReady(ctx context.Context, servers []string) (string, bool) {
	ctx, cancel := context.WithTimeout(ctx, secondOpinionWait)
	defer cancel()
	check := quorumCheck(ctx, map[string][]string{})
	check.URL.Path = "/readyz"
	a := newPool(c.pool.net, servers, c.pool.token).race(check, nil, slowPatience)
	return servers[a.server], a.settles()
}

// copyBackup reports whether it wrote anything, and whether it failed in a way that another server may not.
func (c *Client) copyBackup(ctx context.Context, w io.Writer) (written, broke bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(backupSilence, func() { cancel(errStalled) })
	defer watchdog.Stop()
	stream, err := c.Backup(ctx, &api.BackupRequest{})
	if err == nil {
		defer stream.Close()
		defer cancel(nil) // before Close, which would otherwise wait to drain the stream
		for ; stream.Receive(); watchdog.Reset(backupSilence) {
			watchdog.Stop()
			if _, err := w.Write(stream.Msg().GetData()); err != nil {
				return true, false, err
			}
			written = true
		}
		err = stream.Err()
	}
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		err = errStalled
	}
	// A server that loses a shard part way says so under no particular code.
	return written, err != nil && (passing(err) || connect.CodeOf(err) == connect.CodeUnknown), err
}
