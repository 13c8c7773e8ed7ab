package netns

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyDestinationsBehindADeadNextHopAreStalled(t *testing.T) {
	o := newOffice(t)
	host := o.hosts["host"]
	addr := func(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }
	// The host asks for longer than the test can take, and need not ask for the live gateway.
	check(t, host.Sysctl("ipv4/neigh/to-gateway/mcast_solicit=10000", "ipv6/neigh/to-gateway/mcast_solicit=10000"))
	check(t, host.IP(o.ctx, "route add 198.19.9.0/24 via 198.18.0.9", "route add 2001:db8:9::/48 via 2001:db8::9",
		"route add 198.19.6.0/24 via inet6 2001:db8::9",
		"neigh replace 198.18.0.1 lladdr 2:0:0:0:0:1 dev to-gateway", "neigh replace 2001:db8::1 lladdr 2:0:0:0:0:1 dev to-gateway"))
	stalled := map[string]bool{"198.19.0.1": false, "2001:db8:19::1": false, "198.19.9.1": true, "2001:db8:9::1": true, "198.19.6.1": true, "198.18.0.8": true}
	for _, device := range []string{"", "to-gateway"} {
		check(t, host.Do(func() error {
			source := packet.Source{V4: addr("198.18.0.2"), V6: addr("2001:db8::2"), Flow: packet.DefaultFlow(packet.UDP)}
			conn, err := packet.OpenRaw(&source, device)
			if err != nil {
				return err
			}
			for dest, want := range stalled {
				if err := conn.Send(source.Append(nil, packet.Probe{Dest: addr(dest), TTL: 1, ID: 1})); err != nil {
					t.Error(err)
				}
				if held, got := conn.Held(), conn.Stalled(addr(dest)); got != want || want && held == 0 {
					t.Errorf("%s, interface %q: stalled is %v, with %d packets held", dest, device, got, held)
				}
			}
			return conn.Close()
		}))
	}
}

// The kernel may hash a lookup and a packet to different next hops, and a packet that is dropped for it would pass for silence.
func TestADestinationBehindSeveralNextHopsIsStalledOnlyIfItsPacketsWait(t *testing.T) {
	o := newOffice(t)
	host := o.hosts["host"]
	addr := func(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }
	check(t, host.Sysctl("ipv4/neigh/to-gateway/mcast_solicit=10000", "ipv6/neigh/to-gateway/mcast_solicit=10000",
		"ipv4/neigh/to-gateway/unres_qlen_bytes=10000000", "ipv6/neigh/to-gateway/unres_qlen_bytes=10000000"))
	check(t, host.IP(o.ctx, "route add 198.19.9.0/24 nexthop via 198.18.0.9 nexthop via 198.18.0.1",
		"route add 2001:db8:9::/48 nexthop via 2001:db8::9 nexthop via 2001:db8::1",
		"neigh replace 198.18.0.1 lladdr 2:0:0:0:0:1 dev to-gateway", "neigh replace 2001:db8::1 lladdr 2:0:0:0:0:1 dev to-gateway"))
	for policy, lookedUp := range []bool{true, false, true} {
		check(t, host.Sysctl(fmt.Sprint("ipv4/fib_multipath_hash_policy=", policy)))
		check(t, host.Do(func() error {
			source := packet.Source{V4: addr("198.18.0.2"), V6: addr("2001:db8::2"), Flow: packet.DefaultFlow(packet.UDP)}
			conn, err := packet.OpenRaw(&source, "")
			if err != nil {
				return err
			}
			waited := map[route.Addr]bool{}
			for i := range 80 { // twice round, since nothing is learnt before the first packet waits
				n := 1 + i%40
				for _, dest := range []route.Addr{addr(fmt.Sprint("198.19.9.", n)), addr(fmt.Sprint("2001:db8:9::", n))} {
					before, foreseen := conn.Held(), conn.Stalled(dest)
					if err := conn.Send(source.Append(nil, packet.Probe{Dest: dest, TTL: 1, ID: 1})); err != nil {
						t.Error(err)
					}
					if waited[dest] = conn.Held() > before; foreseen && !waited[dest] {
						t.Errorf("with policy %d, %s was stalled, though its packet left", policy, dest)
					}
					if lookedUp && dest.IP().Is4() && conn.Stalled(dest) != waited[dest] {
						t.Errorf("with policy %d, %s should be stalled at once: %v", policy, dest, waited[dest])
					}
				}
			}
			for dest, want := range waited {
				if conn.Stalled(dest) != want {
					t.Errorf("with policy %d, %s should be stalled: %v", policy, dest, want)
				}
			}
			return conn.Close()
		}))
		check(t, host.IP(o.ctx, "neigh del 198.18.0.9 dev to-gateway", "neigh del 2001:db8::9 dev to-gateway"))
	}
}

func TestProbesThatAnEarlierProcessLeftInTheHostFillTheBudget(t *testing.T) {
	o := newOffice(t)
	host := o.hosts["host"]
	check(t, host.Sysctl("ipv4/neigh/to-gateway/mcast_solicit=10000"))
	check(t, host.IP(o.ctx, "route add 198.19.9.0/24 via 198.18.0.9"))
	source := packet.Source{V4: route.AddrOf(netip.MustParseAddr("198.18.0.2")), Flow: packet.DefaultFlow(packet.UDP)}
	var conn packet.Conn
	check(t, host.Do(func() error {
		earlier, err := packet.OpenRaw(&source, "")
		if err != nil {
			return err
		}
		err = earlier.Send(source.Append(nil, packet.Probe{Dest: route.AddrOf(netip.MustParseAddr("198.19.9.1")), TTL: 1, ID: 1}))
		if err := errors.Join(err, earlier.Close()); err != nil {
			return err
		}
		if conn, err = packet.OpenRaw(&source, ""); err == nil && conn.Held() == 0 {
			t.Error("the earlier process's probe is not counted")
		}
		return err
	}))
	check(t, host.IP(o.ctx, "neigh replace 198.18.0.9 lladdr 2:0:0:0:0:1 dev to-gateway"))
	check(t, host.Do(func() error {
		if held := conn.Held(); held != 0 {
			t.Errorf("%d packets are held after the next hop has answered", held)
		}
		return conn.Close()
	}))
}
