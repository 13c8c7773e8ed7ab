package netns

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"changewatch.dev/changewatch/internal/server/servertest"
)

// office is a small network with static routes, worked from a shell as an operator would. The gateway reaches
// 198.19.0.0/16 through 198.18.1.2, and could through 198.18.2.2.
//
//	              ┌ 1 ─ usual ─ 3 ┐
//	host ─ 0 ─ gateway           far
//	              └ 2 ─ other ─ 4 ┘
//
// Link n is 198.18.n.0/24 and 2001:db8:0:n::/64. The end nearer the gateway has address 1.
type office struct {
	t     *testing.T
	ctx   context.Context
	dir   string
	hosts map[string]*Host
}

// newOffice skips the test unless the lab and these further programs are here.
func newOffice(t *testing.T, programs ...string) *office {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	o := &office{t: t, ctx: needLab(t), dir: filepath.Dir(buildProduct(t)), hosts: map[string]*Host{}}
	for _, name := range []string{"host", "gateway", "usual", "other", "far"} {
		h, err := NewHost(name, o.dir)
		check(t, err)
		t.Cleanup(h.Close)
		check(t, h.Sysctl("ipv4/ip_forward=1", "ipv4/icmp_ratemask=0", "ipv4/conf/all/rp_filter=0", "ipv4/conf/default/rp_filter=0",
			"ipv6/conf/all/forwarding=1", "ipv6/conf/default/accept_dad=0", "ipv6/icmp/ratemask=\n"))
		check(t, h.IP(o.ctx, "link set lo up"))
		o.hosts[name] = h
	}
	for subnet, ends := range [][2]string{{"gateway", "host"}, {"gateway", "usual"}, {"gateway", "other"}, {"usual", "far"}, {"other", "far"}} {
		o.link(subnet, ends)
	}
	for name, routes := range map[string][]string{
		"host":    {"route add default via 198.18.0.1", "route add default via 2001:db8::1"},
		"gateway": {"route add default via 198.18.1.2", "route add default via 2001:db8:0:1::2"},
		"usual": {"route add default via 198.18.1.1", "route add 198.19.0.0/16 via 198.18.3.2",
			"route add default via 2001:db8:0:1::1", "route add 2001:db8:19::/48 via 2001:db8:0:3::2"},
		"other": {"route add default via 198.18.2.1", "route add 198.19.0.0/16 via 198.18.4.2"},
		"far": {"route add default via 198.18.3.1", "route add local 198.19.0.0/16 dev lo",
			"route add default via 2001:db8:0:3::1", "address add 2001:db8:19::1 dev lo"},
	} {
		check(t, o.hosts[name].IP(o.ctx, routes...))
	}
	return o
}

func (o *office) link(subnet int, ends [2]string) {
	check(o.t, connect(o.ctx, o.hosts[ends[0]], o.hosts[ends[1]]))
	for i, name := range ends {
		device := "to-" + ends[1-i]
		check(o.t, o.hosts[name].IP(o.ctx, "link set "+device+" up", fmt.Sprintf("address add 198.18.%d.%d/24 dev %s", subnet, i+1, device),
			fmt.Sprintf("address add 2001:db8:0:%d::%d/64 dev %s", subnet, i+1, device)))
	}
}

func (o *office) shell(script string) []string {
	return []string{"sh", "-ec", fmt.Sprintf("cd %q; PATH=$PWD:$PATH\n%s", o.dir, script)}
}

// on runs a script to its end.
func (o *office) on(host, script string) string {
	o.t.Helper()
	out, err := o.hosts[host].Run(o.ctx, "", o.shell(script)...)
	check(o.t, err)
	return string(out)
}

// start runs a script on the host until the test ends.
func (o *office) start(name, script string) {
	check(o.t, o.hosts["host"].Start(o.ctx, name, o.shell(script)...))
}

// await runs a script on the host until it succeeds and prints a match.
func (o *office) await(script, want string) {
	o.t.Helper()
	var out []byte
	var err error
	defer func() {
		if o.t.Failed() {
			o.t.Logf("it last printed %s, and %v", out, err)
		}
	}()
	servertest.Await(o.t, script+" to print "+want, func() bool {
		out, err = o.hosts["host"].Run(o.ctx, "", o.shell(script)...)
		return err == nil && regexp.MustCompile(want).Match(out)
	})
}

// serve starts a server on the host.
func (o *office) serve(flags string) {
	o.start("server", "changewatch server --data server --shards 2 "+flags)
	o.await("changewatch status", "")
}

// probe starts a prober on the host, and has it track the destinations that a script prints.
func (o *office) probe(name, flags, destinations string) {
	o.start(name, fmt.Sprintf("changewatch prober --name %s --data %[1]s --raw %s", name, flags))
	o.await(fmt.Sprintf("changewatch vantage-points set %s; (%s) | changewatch destinations add --vp %[1]s -", name, destinations), "")
}

// filter replaces a host's firewall by one rule at a hook.
func (o *office) filter(host, hook, rule string) {
	o.t.Helper()
	o.on(host, fmt.Sprintf("nft 'flush ruleset; add table inet t; add chain inet t c { type %s; }; add rule inet t c %s'", hook, rule))
}
