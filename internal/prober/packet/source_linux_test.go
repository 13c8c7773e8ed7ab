package packet

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

func TestTheUsualSourceIsNoTemporaryAddress(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread() // never unlocked, so the namespace ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("a network namespace needs root: ", err)
	}
	out, err := exec.CommandContext(t.Context(), "sh", "-ec", `
		echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
		echo 2 > /proc/sys/net/ipv6/conf/default/use_tempaddr
		ip link add near type veth peer name far
		ip link set near up
		ip link set far up
		ip address add 2001:db8::2/64 dev near mngtmpaddr nodad
		ip route add default via 2001:db8::1
		for i in $(seq 600); do ip -6 address show temporary -tentative | grep inet6 && break; sleep 0.1; done`).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "temporary") {
		t.Fatalf("no temporary address was made: %s (%v)", out, err)
	}
	if got := new(raw).usualSource(&choice{dests: spread6()}, route.Silent); got.String() != "2001:db8::2" {
		t.Error("the source is", got)
	}
}

func TestTheSourceFollowsTheHostsUplinkUnlessItWasNamed(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread() // never unlocked, so the namespace ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("a network namespace needs root: ", err)
	}
	run := func(script string) {
		t.Helper()
		if out, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %s (%v)", script, out, err)
		}
	}
	run(`ip link set lo up
		for i in 1 2; do
			ip link add up$i type veth peer name far$i
			ip link set up$i up
			ip link set far$i up
			ip address add 198.18.$i.2/30 dev up$i
			ip route add default via 198.18.$i.1 metric $i
		done`)
	chosen, named := Source{Flow: DefaultFlow(ICMP)}, Source{V4: addr("198.18.1.2"), Flow: DefaultFlow(UDP)}
	following, err := OpenRaw(&chosen, "")
	if err != nil {
		t.Fatal(err)
	}
	defer following.Close()
	fixed, err := OpenRaw(&named, "")
	if err != nil {
		t.Fatal(err)
	}
	defer fixed.Close()
	for _, step := range [][2]string{
		{"ip route add 223.0.0.0/8 via 198.18.2.1", "198.18.1.2 *"},
		{"ip route add 222.0.0.0/8 via 198.18.1.1; ip route del default metric 1", "198.18.2.2 *"},
		{"ip route del 222.0.0.0/8; ip route del 223.0.0.0/8; ip route del default", "198.18.2.2 *"},
		{"ip route add default nexthop via 198.18.1.1 nexthop via 198.18.2.1", "198.18.2.2 *"},
		{"ip route replace default via 198.18.1.1", "198.18.1.2 *"},
		{"ip address add 2001:db8::2/64 dev up1 nodad; ip route add default via 2001:db8::1", "198.18.1.2 2001:db8::2"},
	} {
		run(step[0])
		if chosen = following.Follow(chosen); chosen.V4.String()+" "+chosen.V6.String() != step[1] || fixed.Follow(named) != named {
			t.Fatalf("after %q the sources are %v and %v", step[0], chosen, fixed.Follow(named))
		}
		for _, syn := range []bool{false, true} {
			if err := following.Send(chosen.Append(nil, Probe{Dest: chosen.V4, TTL: 64, ID: 7, Syn: syn})); err != nil {
				t.Fatal(err)
			}
			for heard, limit := false, time.Now().Add(time.Minute); !heard; {
				data, _ := following.Receive()
				if _, heard = chosen.Flow.Parse(data); time.Now().After(limit) {
					t.Fatalf("after %q the host's own reply is not heard", step[0])
				}
			}
		}
	}
}
