package netns

import (
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

var update = flag.Bool("update", false, "rewrite internal/prober/packet's fixtures with this kernel's replies")

func needLab(t *testing.T) context.Context {
	t.Helper()
	if err := Missing(); err != nil {
		t.Skip(err)
	}
	if testing.Short() {
		t.Skip("real routers take a minute")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rawProber sends one probe at a time from a vantage point.
type rawProber struct {
	t      *testing.T
	source packet.Source
	conn   packet.Conn
	id     packet.ID
}

func openRaw(t *testing.T, vp VP) *rawProber {
	p := &rawProber{t: t, source: packet.Source{Flow: packet.DefaultFlow(vp.Protocol)}}
	check(t, vp.Do(func() (err error) {
		p.conn, err = packet.OpenRaw(&p.source, "to-edge")
		return err
	}))
	t.Cleanup(func() { check(t, p.conn.Close()) })
	if p.source.V4.IP() != vp.V4 || p.source.V6.IP() != vp.V6 {
		t.Fatalf("chose the sources %v and %v", p.source.V4, p.source.V6)
	}
	return p
}

func (p *rawProber) probe(dest netip.Addr, ttl int) (packet.Reply, []byte) {
	p.t.Helper()
	p.id++
	check(p.t, p.conn.Send(p.source.Append(nil, packet.Probe{Dest: route.AddrOf(dest), TTL: uint8(ttl), ID: p.id})))
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); {
		data, _ := p.conn.Receive()
		if r, ok := p.source.Flow.Parse(data); ok && r.ID == p.id && r.Dest.IP() == dest {
			return r, data
		} else if data == nil {
			time.Sleep(time.Millisecond)
		}
	}
	p.t.Fatalf("%v to %v with TTL %d: no reply", p.source.Flow.Protocol, dest, ttl)
	return packet.Reply{}, nil
}

func TestKernelAnswersOurProbesAsItDoesScampers(t *testing.T) {
	ctx := needLab(t)
	n, err := Build(ctx, t.TempDir())
	check(t, err)
	defer n.Close()
	want, err := n.Converged(ctx)
	check(t, err)

	fixtures := []string{"# Replies that Linux made: protocol, id, destination, sender, kind, code, packet.\n",
		"# To make them again: go test ./internal/lab/netns -run Kernel -update\n"}
	refusals := map[string]string{"198.19.9.1": "prohibit", "198.19.9.2": "unreachable", "2001:db8:9::1": "prohibit", "2001:db8:9::2": "unreachable"}
	codes := map[string]uint8{"198.19.9.1": 13, "198.19.9.2": 1, "2001:db8:9::1": 1, "2001:db8:9::2": 0}
	for dest, kind := range refusals {
		check(t, n.hosts["edge"].IP(ctx, "route add "+kind+" "+dest))
	}
	for _, vp := range n.VPs {
		p, branches := openRaw(t, vp), map[string]bool{}
		record := func(dest netip.Addr, ttl int) packet.Reply {
			r, data := p.probe(dest, ttl)
			fixtures = append(fixtures, fmt.Sprintln(vp.Protocol, p.id, dest, r.From, r.Kind, r.Code, hex.EncodeToString(data)))
			return r
		}
		for _, dest := range n.Dests {
			hops := want[Path{vp.Name, dest}]
			branches[hops[1]] = true
			for i, hop := range hops {
				if r, _ := p.probe(dest, i+1); r.From.String() != hop || (r.Kind == packet.Arrived) != (i == len(hops)-1) {
					t.Fatalf("%s to %v, TTL %d: got %+v, and scamper %v", vp.Name, dest, i+1, r, hops)
				}
			}
		}
		if len(branches) != 4 {
			t.Errorf("%s: the flows took %v, not both branches in both IP versions", vp.Name, branches)
		}
		for _, dest := range []netip.Addr{n.Dests[0], n.Dests[blockSize]} {
			record(dest, 1)
			record(dest, 30)
		}
		for _, dest := range slices.Sorted(maps.Keys(codes)) {
			if r := record(netip.MustParseAddr(dest), 30); r.Kind != packet.Unreachable || r.Code != codes[dest] {
				t.Errorf("%s to %s: got %+v, want code %d", vp.Name, dest, r, codes[dest])
			}
		}
	}
	flowLabelPicksTheBranch(t, n)
	if *update {
		check(t, os.WriteFile("../../prober/packet/testdata/linux.txt", []byte(strings.Join(fixtures, "")), 0o600))
	}
}

func flowLabelPicksTheBranch(t *testing.T, n *Network) {
	check(t, n.hosts["edge"].Sysctl("ipv6/fib_multipath_hash_fields=0x8"))
	p, branches := openRaw(t, n.VPs[0]), map[route.Addr]bool{}
	for label := range uint32(40) {
		p.source.Flow.Label = label
		first, _ := p.probe(n.Dests[len(n.Dests)-1], 2)
		branches[first.From] = true
		for range 10 {
			if r, _ := p.probe(n.Dests[len(n.Dests)-1], 2); r.From != first.From {
				t.Fatalf("flow label %d took both %v and %v", label, first.From, r.From)
			}
		}
	}
	if len(branches) != 2 {
		t.Errorf("40 flow labels took only %v", branches)
	}
}
