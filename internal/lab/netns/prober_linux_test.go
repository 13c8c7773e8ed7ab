package netns

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	output   = "filter hook output priority 0"
	leaving  = "filter hook postrouting priority 0"
	someOf4  = "seq -f 198.19.0.%g 20"
	usualWay = `(?s)1 +198.18.0.1 .*2 +198.18.1.2 .*3 +198.19.0.1 .*Ends: reached`
)

func TestRoutesAreNotCurrentWhileTheProberCannotMeasure(t *testing.T) {
	for name, c := range map[string]struct {
		harm      func(o *office)
		mend, why string
	}{
		"sends filtered": {func(o *office) { o.filter("host", output, "oifname to-gateway drop") },
			"nft flush ruleset", "cannot send IPv4 probes: operation not permitted"},
		"replies filtered": {func(o *office) { o.filter("host", "filter hook input priority 0", "iifname to-gateway drop") },
			"nft flush ruleset", "none of its probes is answered"},
		"source gone": {func(o *office) { o.on("host", "ip address del 2001:db8::2/64 dev to-gateway") },
			"ip address add 2001:db8::2/64 dev to-gateway; ip route replace default via 2001:db8::1", "2001:db8::2 is not an address of this host"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, "nft", "curl")
			o.serve("")
			o.probe("vp", "", someOf4+"; echo 2001:db8:19::1")
			const route, metrics = "changewatch route vp 2001:db8:19::1 --json", "curl -s 127.0.0.1:7400/metrics"
			o.await(route, `(?s)"(STOP_REACHED|reached)".*"current": ?true`)
			c.harm(o)
			o.await(route+" | grep -c '\"current\": *true' || true", "^0")
			o.await("changewatch status || true", "(?s)0 of 1 online.*"+c.why)
			o.await(metrics, `(?s)vp_online\{vp="vp"\} 0.*vp_troubled\{vp="vp"\} 1`)
			o.on("host", c.mend)
			o.await(route, `"current": ?true`)
			o.await(metrics, `(?s)vp_online\{vp="vp"\} 1.*vp_troubled\{vp="vp"\} 0`)
			if changes := o.on("host", "changewatch changes --since 1h --json"); changes != "" {
				t.Errorf("the fault was taken for the network's: %s", changes)
			}
		})
	}
}

func TestTheSourceChoosesTheUplink(t *testing.T) {
	o := newOffice(t)
	o.link(5, [2]string{"other", "host"})
	o.on("host", `ip rule add from 198.18.5.2 table 5; ip route add default via 198.18.5.1 table 5
		ip -6 rule add from 2001:db8:0:5::2 table 5; ip route add default via 2001:db8:0:5::1 table 5`)
	o.on("other", "ip route add 2001:db8:19::/48 via 2001:db8:0:4::2")
	o.on("far", "ip route add 198.18.5.0/24 via 198.18.4.1; ip route add 2001:db8:0:5::/64 via 2001:db8:0:4::1")
	o.serve("")
	for name, flags := range map[string]string{"plain": "", "tied": "--interface to-other"} {
		o.probe(name, "--source 198.18.5.2,2001:db8:0:5::2 "+flags, "echo 198.19.0.1; echo 2001:db8:19::1")
		o.await("changewatch route "+name+" 198.19.0.1", `(?s)1 +198.18.5.1 .*2 +198.19.0.1 .*Ends: reached`)
		o.await("changewatch route "+name+" 2001:db8:19::1", `(?s)1 +2001:db8:0:5::1 .*2 +2001:db8:19::1 .*Ends: reached`)
	}
}

func TestNullRoutesDoNotHideTheDefaultRoute(t *testing.T) {
	o := newOffice(t)
	o.on("host", "for p in 192.0.2.0/24 198.51.100.0/24 203.0.113.0/24 10.0.0.0/8 2001:db8::/32; do ip route add blackhole $p; done\n"+
		"ip route add 2001:db8:19::/48 via 2001:db8::1")
	o.serve("")
	o.probe("vp", "", "echo 198.19.0.1; echo 2001:db8:19::1")
	o.await("changewatch route vp 198.19.0.1", usualWay)
	o.await("changewatch route vp 2001:db8:19::1", "Ends: reached")
}

func TestRepliesFromUnexpectedAddresses(t *testing.T) {
	o := newOffice(t, "nft")
	o.filter("usual", leaving, "icmpv6 type time-exceeded ip6 saddr set ::ffff:198.18.1.2")
	o.filter("far", leaving, "ip saddr 198.19.0.1 ip saddr set 198.18.3.2")
	o.filter("gateway", leaving, "icmp type time-exceeded @th,192,32 0xc6130002 ip saddr set 198.19.0.2")
	o.on("usual", "nft 'add chain inet t f { type filter hook forward priority 0; }; add rule inet t f ip daddr 198.19.0.3 reject'")
	o.serve("")
	for _, protocol := range []string{"icmp", "udp"} {
		o.probe(protocol, "--protocol "+protocol, "seq -f 198.19.0.%g 3; echo 2001:db8:19::1")
		for dest, want := range map[string]string{
			"2001:db8:19::1": `1 +2001:db8::1 .*2 +198.18.1.2 .*3 +2001:db8:19::1 .*Ends: reached`, // 6PE
			"198.19.0.1":     usualWay,                                                             // it answers from another address
			"198.19.0.2":     `1 +\*.*2 +\*.*3 +198.19.0.2 .*Ends: reached`,                        // the routers borrow its address
			"198.19.0.3":     `2 +198.18.1.2 .*3 +198.18.1.2 .*Ends: unreachable`,                  // a firewall's "port unreachable"
		} {
			o.await("changewatch route "+protocol+" "+dest, "(?s)"+want)
		}
	}
}

func TestANATThatRandomisesPortsMakesNoEvent(t *testing.T) {
	o := newOffice(t, "nft")
	check(t, o.hosts["gateway"].Sysctl("ipv4/fib_multipath_hash_policy=1"))
	o.on("gateway", "ip route replace default nexthop via 198.18.1.2 nexthop via 198.18.2.2")
	o.filter("host", "nat hook postrouting priority 100", "oifname to-gateway masquerade fully-random")
	check(t, o.hosts["host"].Sysctl("netfilter/nf_conntrack_udp_timeout=1"))
	o.serve("--budget 3000")
	o.probe("vp", "--protocol udp", "for i in $(seq 12); do seq -f 198.19.$i.%g 250; done")
	o.await("changewatch paths --through 198.18.0.1 --count", "^3000\n")
	// In this time every flow is forgotten and probed again many times over.
	time.Sleep(20 * time.Second)
	if changes := o.on("host", "changewatch changes --since 1h --json"); changes != "" {
		t.Errorf("%d changes, the first %.500s", strings.Count(changes, "\n"), changes)
	}
	if events := o.on("host", "changewatch events --json"); regexp.MustCompile(`"id"`).MatchString(events) {
		t.Fatalf("events: %.1000s", events)
	}
	o.on("far", "ip route del local 198.19.0.0/16 dev lo; ip route add blackhole 198.19.0.0/16")
	o.await("changewatch events --json", `"id"`)
}
