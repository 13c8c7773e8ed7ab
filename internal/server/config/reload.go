package config

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const (
	retryAfter = time.Second
	// sendTimeout is long enough for a full table of origins.
	sendTimeout = 10 * time.Minute
)

// Server is what a configuration is put in force on.
type Server interface {
	listsync.Host
	Ready(context.Context) error
	SetAlerts(alert.Config) error
}

// Reloader keeps a running server in step with its file.
type Reloader struct {
	Server Server
	// Started is the file that the server started with, and Load reads it again.
	Started *File
	Load    func() (*File, error)
	// Name is the server's in the cluster, and Dir its data directory.
	Name, Dir string
	// InForce is told whether all that the file says has taken effect.
	InForce func(bool)
	Log     *slog.Logger
}

// Run sends the lists once the cluster is ready, and reloads at each signal, until ctx ends.
// A file with any mistake in it changes nothing.
func (r Reloader) Run(ctx context.Context, unsent []listsync.List, signals <-chan os.Signal) {
	for good := true; ; {
		var retry <-chan time.Time
		var stale bool
		if unsent, stale = r.send(ctx, unsent); len(unsent) > 0 {
			retry = time.After(retryAfter)
		}
		good = good && !stale
		r.InForce(good && len(unsent) == 0)
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-signals:
			lists, err := r.reload()
			if good = err == nil; good {
				unsent = lists
				r.Log.Info("reloaded the configuration")
			} else {
				r.Log.Error("the configuration was not reloaded, and the last one stays", "error", err)
			}
		}
	}
}

func (r Reloader) reload() ([]listsync.List, error) {
	f, err := r.Load()
	if err != nil {
		return nil, err
	}
	lists, err := f.ReadAll()
	if err != nil {
		return nil, err
	}
	for i := range lists {
		lists[i].Asked = true
	}
	if !maps.Equal(f.Server, r.Started.Server) {
		r.Log.Warn("the server section has changed, and takes effect only at a restart")
	}
	return lists, r.Server.SetAlerts(f.Alerts)
}

// send returns the lists that are still to be sent, and whether it gave up on an old copy of one.
func (r Reloader) send(ctx context.Context, lists []listsync.List) (unsent []listsync.List, stale bool) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	for _, list := range lists {
		if slices.ContainsFunc(unsent, list.WaitsFor) {
			unsent = append(unsent, list)
			continue
		}
		list.Server = r.Name
		warned := list.Unsure
		switch changed, err := list.Send(ctx, r.Server, r.Dir); {
		case errors.Is(err, listsync.ErrUnsure):
			if unsent = append(unsent, list); !warned {
				r.Log.Warn("did not load a list whole", "list", list.Kind, "error", err)
			}
		case errors.Is(err, listsync.ErrStale):
			stale = true
			r.Log.Warn("did not load a list", "list", list.Kind, "error", err)
		case err != nil:
			unsent = append(unsent, list)
			// Servers that start together race to send the same file, and one that is not ready says itself what it is waiting for.
			if !errors.Is(err, catalog.ErrOvertaken) && r.Server.Ready(ctx) == nil {
				r.Log.Error("cannot load a list, and will try again", "list", list.Kind, "error", err)
			}
		case changed:
			r.Log.Info("loaded a list", "list", list.Kind, "entries", list.Size)
			for _, warning := range list.Warnings {
				r.Log.Warn("merged rows of a list", "list", list.Kind, "warning", warning)
			}
		}
	}
	return unsent, stale
}
