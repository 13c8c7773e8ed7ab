package config

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"testing"

	"changewatch.dev/changewatch/internal/alert"
)

// rulesSeen is a server that only notes the first alert rule of each configuration.
type rulesSeen struct {
	Server
	names []string
}

func (r *rulesSeen) SetAlerts(c alert.Config) error {
	r.names = append(r.names, c.Rules[0].Name)
	return nil
}

func TestOnlyAWhollyGoodFileChangesTheAlertRules(t *testing.T) {
	var text string
	server, signals, inForce := &rulesSeen{}, make(chan os.Signal), make(chan bool)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go Reloader{
		Server: server, Started: &File{}, Load: func() (*File, error) { return load(t, text) },
		InForce: func(ok bool) { inForce <- ok }, Log: slog.New(slog.DiscardHandler),
	}.Run(ctx, nil, signals)
	got := []bool{<-inForce}
	for _, text = range []string{
		"alerts: {rules: [{name: first, min_paths: 1}]}",
		"alerts: {rules: [{name: second, min_paths: 1}]}\nlists: {exclusions: missing.txt}",
		"alerts: {rules: [{name: third, min_paths: 1}]}",
	} {
		signals <- syscall.SIGHUP
		got = append(got, <-inForce)
	}
	if !slices.Equal(got, []bool{true, true, false, true}) || !slices.Equal(server.names, []string{"first", "third"}) {
		t.Errorf("in force: %v; rules: %v", got, server.names)
	}
}
