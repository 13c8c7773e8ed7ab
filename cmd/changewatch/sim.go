package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"text/tabwriter"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/sim"
)

func init() {
	command("sim", "Lab", "Serve a scenario's simulated network to probers, or to traceroute.", &simCmd{})
}

type simCmd struct {
	Scenario string         `arg:"" help:"A scenario file."`
	Seed     *scenario.Seed `placeholder:"N" help:"Replace the scenario's seed."`
	Part     network.Part   `placeholder:"N/OF" help:"Serve only this share of the vantage points, such as 2/10."`
	Listen   string         `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"The UDP tunnel that probers send to. By default a free port on loopback."`
	Control  string         `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"The HTTP interface that starts the clock and serves the log. By default a free port on loopback."`
	Wait     bool           `help:"Start the clock only when the control interface is told to."`
	TUN      bool           `name:"tun" help:"Also route this network namespace, which must be empty, into the simulated network. Needs root."`
	Describe bool           `help:"Print the vantage points, destinations and events as JSON, and exit."`
}

func (c *simCmd) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	if c.Seed != nil {
		s.Seed = uint64(*c.Seed)
	}
	n, err := network.Build(s)
	if err == nil {
		n, err = n.Part(c.Part)
	}
	if err != nil {
		return err
	}
	introduce(os.Stderr, n)
	if c.Describe {
		return json.NewEncoder(os.Stdout).Encode(sim.Describe(n))
	}
	return c.serve(ctx, n)
}

func (c *simCmd) serve(ctx context.Context, n *network.Network) error {
	var ports []sim.Port
	if c.TUN {
		device, err := sim.OpenTUN(ctx, n.VPs)
		if err != nil {
			return err
		}
		ports = append(ports, device)
	}
	sockets, tunnel, err := sim.Listen(ctx, c.Listen, len(n.VPs)*n.Scenario.Budget)
	if err != nil {
		return err
	}
	control, err := net.Listen("tcp", c.Control)
	if err != nil {
		return err
	}
	simulator := sim.New(n, append(ports, sockets...)...)
	if !c.Wait {
		simulator.Start()
	}
	server := &http.Server{Handler: simulator.Handler(), ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	go func() {
		if err := server.Serve(control); !errors.Is(err, http.ErrServerClosed) {
			fmt.Fprintln(os.Stderr, "the control interface failed:", err)
		}
	}()
	fmt.Printf("{\"tunnel\":%q,\"control\":%q}\n", tunnel, control.Addr())
	err = simulator.Serve(ctx)
	status := simulator.Status()
	fmt.Fprintf(os.Stderr, "took %d probes and ignored %d other packets\n", status.Probes, status.Ignored)
	if status.FellBehind {
		err = errors.Join(err, fmt.Errorf("the simulator fell behind, so this run does not count: it lost %d packets, and a reply left %v late",
			status.Dropped, status.Lateness.Round(time.Millisecond)))
	}
	return err
}

// introduce lists the events, each with a path on which to watch it.
func introduce(w io.Writer, n *network.Network) {
	for _, warning := range n.Warnings {
		fmt.Fprintln(w, "warning:", warning)
	}
	fmt.Fprintf(w, "%d vantage points (%s is %s) and %d destinations (the first is %s)\n",
		len(n.VPs), n.VPs[0].Name, n.VPs[0].V4, len(n.Dests), n.Dests[0])
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, e := range sim.Events(n) {
		fmt.Fprintf(table, "%s\tat %gs\t%s\t%d paths\tsuch as %s to %s\t%s\n", e.ID, e.At, e.Kind, e.Affected, e.Source, e.Destination, e.What)
	}
}
