package netns

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/prober/packet"
)

// Path names a vantage point and a destination.
type Path struct {
	VP   string
	Dest netip.Addr
}

// Routes holds each path's hops, written as Changewatch's API writes them.
type Routes map[Path][]string

// scamperClass is the traffic class of scamper's packets, by which a capture tells them from the prober's.
const scamperClass = 32

// scamperJail is the empty directory to which scamper confines itself.
const scamperJail = "/var/empty"

// Converged traces every path with scamper until two rounds agree and all arrive.
func (n *Network) Converged(ctx context.Context) (Routes, error) { return n.converged(ctx, n.VPs) }

func (n *Network) converged(ctx context.Context, vps []VP) (Routes, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var before Routes
	for {
		routes, err := n.scamper(ctx, vps)
		if err != nil {
			return nil, fmt.Errorf("routing did not converge, and %d paths arrive: %w", len(before), err)
		}
		if len(routes) == len(vps)*len(n.Dests) && maps.EqualFunc(routes, before, slices.Equal) {
			return routes, nil
		}
		before = routes
		time.Sleep(time.Second)
	}
}

// scamper returns the paths that arrive.
func (n *Network) scamper(ctx context.Context, vps []VP) (Routes, error) {
	// Scamper makes this directory if it is missing, and exits if another scamper has just done so.
	if err := os.MkdirAll(scamperJail, 0o555); err != nil {
		return nil, err
	}
	var group errgroup.Group
	each := make([]Routes, len(vps))
	for i, vp := range vps {
		group.Go(func() (err error) {
			each[i], err = vp.scamper(ctx, n.Dests)
			return err
		})
	}
	err := group.Wait()
	all := Routes{}
	for _, routes := range each {
		maps.Copy(all, routes)
	}
	return all, err
}

func (vp VP) scamper(ctx context.Context, dests []netip.Addr) (Routes, error) {
	flow := packet.DefaultFlow(vp.Protocol)
	method := "icmp-paris"
	if vp.Protocol != packet.ICMP {
		method = fmt.Sprintf("%s -s %d -d %d", map[packet.Protocol]string{packet.UDP: "udp-paris", packet.TCP: "tcp"}[vp.Protocol], flow.SourcePort, flow.DestPort)
	}
	var list strings.Builder
	for _, dest := range dests {
		fmt.Fprintln(&list, dest)
	}
	if err := os.WriteFile(vp.file("destinations"), []byte(list.String()), 0o600); err != nil {
		return nil, err
	}
	// With all traces under way at once, a scamper that waits for a core loses replies.
	out, err := vp.Run(ctx, "", "scamper", "-O", "json", "-p", "2000", "-w", "16", "-f", vp.file("destinations"),
		"-c", fmt.Sprintf("trace -P %s -t %d -w 1 -q 1 -g 1", method, scamperClass))
	if err != nil {
		return nil, err
	}
	routes := Routes{}
	for line := range bytes.Lines(out) {
		var trace struct {
			Dst  netip.Addr
			Hops []struct{ Addr netip.Addr }
		}
		if err := json.Unmarshal(line, &trace); err != nil {
			return nil, fmt.Errorf("scamper's output: %w", err)
		}
		// It gives up at the first silence, so the hops have no gaps.
		if len(trace.Hops) > 0 && trace.Hops[len(trace.Hops)-1].Addr == trace.Dst {
			path := Path{vp.Name, trace.Dst}
			for _, hop := range trace.Hops {
				routes[path] = append(routes[path], hop.Addr.String())
			}
		}
	}
	return routes, nil
}
