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

const (
	// backupSilence outlasts a server's wait for its shards' leaders, before a backup and during one.
	backupSilence = 45 * time.Second
	// backupRepeats is how often a server that lost some other is asked again, if no new one is ready.
	backupRepeats = 2
)

// TakeBackup gives save a function that writes a backup, from a server that is ready if any is.
// If that or another server fails, save is called again: while nothing has been written, or at any point if it can start afresh.
func (c *Client) TakeBackup(ctx context.Context, startsAfresh bool, save func(write func(io.Writer) error) error) error {
	from, untried := c, slices.Clone(c.pool.servers)
	var err error
	for repeats := 0; ; {
		if ready, ok := c.firstReady(ctx, untried); ok {
			from = over(newPool(c.pool.net, []string{ready}, c.pool.token))
			untried = slices.DeleteFunc(untried, func(server string) bool { return server == ready })
		} else if err != nil {
			// One that was ready, and still answers, waits for the shards' new leaders.
			if repeats++; from == c || !connect.IsWireError(err) || repeats > backupRepeats {
				break
			}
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
	if len(servers) == 0 {
		return "", false
	}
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
	return written, err != nil && passing(err), err
}
