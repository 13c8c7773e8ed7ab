// Package demo plays a scenario on a real cluster, and tells a newcomer what is going on.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/stage"
)

// Scenario is the one that plays when no other is named.
//
//go:embed demo.yaml
var Scenario []byte

// Options say how the demo presents itself.
type Options struct {
	// Program is how to run changewatch in another terminal.
	Program string
	// Exit ends the demo with its scenario.
	Exit bool
	// Port, if set, is the first server's. The others have the next ones.
	Port uint16
}

// downFor is how long a server that the user has killed stays down, which is enough to see the others take over.
const downFor = 15 * time.Second

// Run plays until ctx ends, which is no error.
func Run(ctx context.Context, cfg stage.Config, o Options) error {
	if err := run(ctx, cfg, o); ctx.Err() == nil {
		return err
	}
	return nil
}

func run(ctx context.Context, cfg stage.Config, o Options) (err error) {
	cfg.RestartAfter = downFor
	if cfg.Listen, err = addressesFrom(o.Port, cfg.Scenario.Cluster.Servers); err != nil {
		return err
	}
	fmt.Fprintf(cfg.Progress, "Starting %d servers, their probers and a simulated Internet. No packet leaves this machine.\n\n", cfg.Scenario.Cluster.Servers)
	s, err := stage.Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.Start(ctx); err != nil {
		return errors.Join(s.Err(), err)
	}
	fmt.Fprint(cfg.Progress, invitation(s, o.Program))

	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop(nil)
	running.Go(func() { (&narrator{Stage: s, told: map[uint64]telling{}}).follow(ctx) })
	running.Go(func() {
		if err := s.Play(ctx, func(b stage.Blow) { sayRestarted(s, b) }); err != nil {
			stop(err)
		}
	})
	for _, occurrence := range s.Net.Occurrences {
		running.Go(func() {
			if stage.Sleep(ctx, occurrence.At-s.Clock()) {
				s.Sayf("network: %s (%s), which moves %s paths; nobody tells the cluster",
					occurrence.Event.Kind, occurrence.What, show.Number(occurrence.Affected.Count()))
			}
			if occurrence.Undo != scenario.Never && stage.Sleep(ctx, occurrence.Undo-s.Clock()) {
				s.Sayf("network: the %s is undone", occurrence.Event.Kind)
			}
		})
	}
	for over := false; stage.Sleep(ctx, 200*time.Millisecond) && s.Err() == nil; {
		if !over && s.Clock() >= cfg.Scenario.Duration {
			if over = true; o.Exit {
				s.Sayf("the scenario is over")
				return nil
			}
			s.Sayf("the scenario is over; the cluster stays up for your questions until you press Ctrl-C")
		}
	}
	return errors.Join(s.Err(), context.Cause(ctx))
}

// addressesFrom returns none for port zero. They must be free, or the demo could load its routes into someone's cluster.
func addressesFrom(port uint16, servers int) (addresses []string, _ error) {
	for i := 0; i < servers && port != 0; i++ {
		address := fmt.Sprint("127.0.0.1:", int(port)+i)
		l, err := net.Listen("tcp", address)
		if err == nil {
			err = l.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("--port %d needs %d free ports in a row: %w", port, servers, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// sayRestarted corrects the invitation, whose process ids a fault has outdated.
func sayRestarted(s *stage.Stage, b stage.Blow) {
	for _, i := range b.Servers {
		if p := s.ServerProcesses[i]; b.Restarts() && !b.Ended.IsZero() {
			s.Sayf("%s is back, as process %d", p.Name, p.PID())
		}
	}
}

// pages returns the page of a server that no fault can hit or, if there is none, those of all.
func pages(servers []string, faults []scenario.Fault) string {
	var all []string
	for i, server := range servers {
		all = append(all, "http://"+server+"/")
		if !slices.ContainsFunc(faults, func(f scenario.Fault) bool {
			return !f.Target.HitsProbers() && (f.Target.Kind != scenario.Server || f.Target.N == i)
		}) {
			return all[i]
		}
	}
	return strings.Join(all, " or, while that server is down, ")
}

// invitation lists commands to try, about a path that the first event moves.
func invitation(s *stage.Stage, program string) string {
	vp, dest := 0, uint32(0)
	if len(s.Net.Occurrences) > 0 && s.Net.Occurrences[0].Affected.Count() > 0 {
		vp, _ = s.Net.Occurrences[0].Affected.Busiest()
		dest = s.Net.Occurrences[0].Affected[vp].Minimum()
	}
	path := fmt.Sprintf("%s %s", s.Net.VPs[vp].Name, s.Net.Dests[dest])
	var b strings.Builder
	fmt.Fprintf(&b, "\nThe web page is at %s\n\nTry these in another terminal:\n\n", pages(s.Servers, s.Faults()))
	fmt.Fprintf(&b, "  export CHANGEWATCH_SERVERS=%s\n", strings.Join(s.Servers, ","))
	for _, command := range []string{"status", "events", "event 1", "paths --event 1 --state changed", "history " + path, "why " + path} {
		fmt.Fprintf(&b, "  %s %s\n", program, command)
	}
	fmt.Fprintf(&b, "\nTo watch a failover, kill a server. It starts again after %v:\n\n", downFor)
	for _, p := range s.ServerProcesses {
		fmt.Fprintf(&b, "  kill -9 %d  # %s, at %s\n", p.PID(), p.Name, p.Address)
	}
	return b.String() + "\n"
}
