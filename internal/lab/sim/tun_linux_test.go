package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/lab/netns"
	"changewatch.dev/changewatch/internal/route"
)

func namespace(t *testing.T, tools ...string) *netns.Host {
	for _, tool := range append(tools, "ip") {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s", tool)
		}
	}
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		t.Skip("needs /dev/net/tun")
	}
	host, err := netns.NewHost("sim", t.TempDir())
	if err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	t.Cleanup(host.Close)
	return host
}

func TestStockToolsTraceThroughTUN(t *testing.T) {
	host, n := namespace(t, "traceroute", "scamper"), clean(t)
	var device Port
	must(t, host.Do(func() (err error) {
		device, err = OpenTUN(t.Context(), n.VPs)
		return err
	}))
	serve(t, n, device)
	check := func(vp, dest int, hopsOf func([]byte) []string, command ...string) {
		t.Run(strings.Join(command, " "), func(t *testing.T) {
			// On a fresh machine two scampers race to make /var/empty, and the loser exits.
			if command[0] != "scamper" {
				t.Parallel()
			}
			out, err := host.Run(t.Context(), "", append(command, n.Dests[dest].String())...)
			must(t, err)
			same := func(got string, want route.Addr) bool { return got == want.String() }
			if want := n.RouteAt(-1, vp, dest); !slices.EqualFunc(hopsOf(out), want.Hops, same) {
				t.Errorf("got\n%s\nwant %s", out, want.Route)
			}
		})
	}
	for _, dest := range []int{0, len(n.Dests) - 1} {
		for vp, method := range []string{"default", "icmp", "tcp"} {
			check(vp, dest, tracerouteHops, "traceroute", "-n", "-q1", "-w5", "-M", method, "-s", n.VPs[vp].Source(n.Dests[dest]).String())
		}
		for _, method := range []string{"udp-paris", "icmp-paris"} {
			check(0, dest, scamperHops, "scamper", "-O", "json", "-c", "trace -P "+method, "-i")
		}
	}
}

func tracerouteHops(out []byte) (hops []string) {
	for _, line := range strings.Split(strings.TrimSpace(string(out)), "\n")[1:] {
		hops = append(hops, strings.Fields(line)[1])
	}
	return hops
}

func scamperHops(out []byte) (hops []string) {
	for line := range strings.Lines(string(out)) {
		var trace struct{ Hops []struct{ Addr string } }
		if json.Unmarshal([]byte(line), &trace) == nil {
			for _, hop := range trace.Hops {
				hops = append(hops, hop.Addr)
			}
		}
	}
	return hops
}

func TestTUNLeavesARealNetworkAlone(t *testing.T) {
	host := namespace(t)
	must(t, host.IP(t.Context(), "link add eth0 type veth peer name eth1", "link set eth0 up"))
	err := host.Do(func() error {
		_, err := OpenTUN(t.Context(), clean(t).VPs)
		return err
	})
	if err == nil || !strings.Contains(err.Error(), "this one has eth0") {
		t.Errorf("got %v, want a refusal that names eth0", err)
	}
}
