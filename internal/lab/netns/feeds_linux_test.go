package netns

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const frr = "/usr/lib/frr/"

const gatewayConfig = `log stdout
router bgp 64500
 bgp router-id 198.18.0.1
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 neighbor 198.18.1.2 remote-as 64501
 neighbor 198.18.2.2 remote-as 64502
 address-family ipv4 unicast
  neighbor 198.18.1.2 soft-reconfiguration inbound
  neighbor 198.18.2.2 soft-reconfiguration inbound
 exit-address-family
 bmp targets changewatch
  bmp monitor ipv4 unicast post-policy
  bmp connect 198.18.0.2 port 11019 min-retry 100 max-retry 500
`

// announce has a neighbour of the gateway originate these prefixes and no others.
func (o *office) announce(name string, link int, prefixes ...string) {
	h, routes := o.hosts[name], ""
	for _, prefix := range prefixes {
		routes += "route " + prefix + " blackhole; "
	}
	_, fresh := os.Stat(h.file("bird.conf"))
	check(o.t, os.WriteFile(h.file("bird.conf"), fmt.Appendf(nil, `router id 198.18.%d.2;
protocol device {}
protocol static { ipv4; %s}
protocol bgp { local as 6450%[1]d; neighbor 198.18.%[1]d.1 as 64500; connect delay time 1; ipv4 { import none; export all; }; }
`, link, routes), 0o600))
	if fresh != nil {
		check(o.t, h.Start(o.ctx, "bird", "bird", "-f", "-c", h.file("bird.conf"), "-s", h.file("bird.ctl")))
	} else {
		o.on(name, "birdc -s "+h.file("bird.ctl")+" configure")
	}
}

// startFRR has the gateway learn its routes by BGP, and tell the host of them by BMP and syslog.
func (o *office) startFRR() {
	dir := filepath.Join(o.dir, "frr")
	check(o.t, os.Mkdir(dir, 0o700))
	check(o.t, os.WriteFile(filepath.Join(dir, "bgpd.conf"), []byte(gatewayConfig), 0o600))
	o.on("gateway", "touch frr/zebra.conf; chown -R frr:frr frr; ip route del default")
	daemon := func(name string) string {
		// A daemon that changes its user no longer dies with its parent, so it has a time limit too.
		return fmt.Sprintf("timeout --foreground 300 %s%s -P 0 -f %s/%[2]s.conf -i %[3]s/%[2]s.pid -z %[3]s/zserv --vty_socket %[3]s", frr, name, dir)
	}
	check(o.t, o.hosts["gateway"].Start(o.ctx, "zebra", o.shell(daemon("zebra"))...))
	o.await("ls frr", "zserv")
	check(o.t, o.hosts["gateway"].Start(o.ctx, "bgpd", o.shell(daemon("bgpd")+" -M bmp | logger --udp --server 198.18.0.2 --port 5514")...))
}

// The budget is cut so far that the watch would need minutes to meet one path. With -v the test says how long hints took.
func TestHintsFromFRR(t *testing.T) {
	o := newOffice(t, frr+"bgpd", "logger", "curl")
	o.serve("--budget 3000 --bmp-listen 198.18.0.2:11019 --bmp-sources 198.18.0.1 --syslog-listen 198.18.0.2:5514 --syslog-sources 198.18.0.0/24")
	o.await("echo 198.18.0.1,gateway,to-host | changewatch inventory load -", "")
	o.announce("usual", 1, "198.19.0.0/16")
	o.announce("other", 2)
	o.startFRR()
	o.await("traceroute -n -w 0.2 -m 3 198.19.1.1", "3  198.19.1.1")
	o.probe("vp", "", "for i in $(seq 12); do seq -f 198.19.$i.%g 250; done")
	o.await("changewatch paths --through 198.18.1.2 --count", "^3000\n")
	o.on("host", "changewatch vantage-points set vp --budget 20")

	const metrics = "curl -s 127.0.0.1:7400/metrics"
	o.await(metrics, `feed_sessions\{feed="bmp"\} 1`)
	// The orders that were given under the old budget must run out.
	time.Sleep(8 * time.Second)
	var shifted []string
	for i := range 5 {
		dest := fmt.Sprintf("198.19.%d.77", 2*i+1)
		shifted = append(shifted, dest+"/32")
		began := time.Now()
		o.announce("other", 2, shifted...)
		o.await("changewatch changes --since 1h --json", `"`+dest+`".*"198.18.2.2"`)
		t.Logf("%s: the change was reported after %.1f s", dest, time.Since(began).Seconds())
	}
	o.await("changewatch paths --through 198.18.2.2 --count", "^5\n")

	began := time.Now()
	o.on("gateway", "ip link set to-other down")
	o.await(metrics, `feed_messages_total\{feed="syslog",outcome="used"\}`)
	o.await("changewatch paths --through 198.18.1.2 --count", "^3000\n")
	t.Logf("all five were known to have left the failed link after %.1f s", time.Since(began).Seconds())
}

func TestFRRsUpdatesAreTheEvidenceForUnprobedPaths(t *testing.T) {
	o := newOffice(t, frr+"bgpd", "logger")
	o.serve("--budget 3000 --bmp-listen 198.18.0.2:11019 --bmp-sources 198.18.0.1")
	o.announce("usual", 1, "198.19.0.0/16")
	o.announce("other", 2, "198.19.0.0/22")
	o.startFRR()
	o.await("traceroute -n -w 0.2 -m 3 198.19.1.1", "2  198.18.2.2")
	o.await("traceroute -n -w 0.2 -m 3 198.19.4.1", "3  198.19.4.1")
	o.probe("vp", "", "for i in $(seq 6); do seq -f 198.19.$i.%g 250; done")
	o.await("changewatch paths --through 198.18.2.2 --count", "^750\n")
	o.await("changewatch paths --through 198.18.1.2 --count", "^750\n")
	o.on("host", "changewatch vantage-points set vp --budget 20 --label router=198.18.0.1")
	// The orders that were given under the old budget must run out.
	time.Sleep(8 * time.Second)

	o.announce("other", 2)
	const why = "for i in 11 77 133 199 244; do changewatch why vp 198.19.2.$i; done"
	o.await(why, `router said by BGP that its route had gone from AS 64502 by 198.18.2.2 to none`)
	o.await(why, "BGP is the evidence")
	if stayed := o.on("host", "changewatch why vp 198.19.5.77"); strings.Contains(stayed, "BGP") {
		t.Errorf("of a path that no update named:\n%s", stayed)
	}
}
