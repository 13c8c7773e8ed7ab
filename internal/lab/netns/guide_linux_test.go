package netns

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server/servertest"
)

// office builds the guide's network. The gateway reaches 198.19.0.0/16 through 198.18.1.2, and could through 198.18.2.2.
func office(ctx context.Context, t *testing.T, dir string) (host, gateway *Host) {
	hosts := map[string]*Host{}
	for _, name := range []string{"host", "gateway", "usual", "other", "far"} {
		h, err := NewHost(name, dir)
		check(t, err)
		t.Cleanup(h.Close)
		check(t, h.Sysctl("ipv4/ip_forward=1", "ipv4/icmp_ratelimit=0", "ipv4/conf/all/rp_filter=0", "ipv4/conf/default/rp_filter=0"))
		check(t, h.IP(ctx, "link set lo up"))
		hosts[name] = h
	}
	for subnet, ends := range [][2]string{{"gateway", "host"}, {"gateway", "usual"}, {"gateway", "other"}, {"usual", "far"}, {"other", "far"}} {
		check(t, connect(ctx, hosts[ends[0]], hosts[ends[1]]))
		for i, name := range ends {
			check(t, hosts[name].IP(ctx, "link set to-"+ends[1-i]+" up", fmt.Sprintf("address add 198.18.%d.%d/24 dev to-%s", subnet, i+1, ends[1-i])))
		}
	}
	for name, routes := range map[string][]string{
		"host":    {"route add default via 198.18.0.1"},
		"gateway": {"route add default via 198.18.1.2"},
		"usual":   {"route add default via 198.18.1.1", "route add 198.19.0.0/16 via 198.18.3.2"},
		"other":   {"route add default via 198.18.2.1", "route add 198.19.0.0/16 via 198.18.4.2"},
		"far":     {"route add default via 198.18.3.1", "route add local 198.19.0.0/16 dev lo"},
	} {
		check(t, hosts[name].IP(ctx, routes...))
	}
	return hosts["host"], hosts["gateway"]
}

func TestTheGuideToAFirstEventWorksAsWritten(t *testing.T) {
	ctx, dir := needLab(t), filepath.Dir(buildProduct(t))
	host, gateway := office(ctx, t, dir)
	guide, err := os.ReadFile("../../../docs/first-event.md")
	check(t, err)
	block := func(start string) string {
		for _, match := range regexp.MustCompile("(?s)```\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
			if strings.HasPrefix(match[1], start) {
				return match[1]
			}
		}
		t.Fatalf("the guide has no block that starts with %q", start)
		return ""
	}
	shell := func(script string) []string {
		return []string{"sh", "-ec", fmt.Sprintf("cd %q; PATH=$PWD:$PATH\n%s", dir, script)}
	}
	await := func(script, want string) {
		var out []byte
		var err error
		defer func() {
			if t.Failed() {
				t.Logf("it last printed %s, and %v", out, err)
			}
		}()
		servertest.Await(t, script+" to print "+want, func() bool {
			out, err = host.Run(ctx, "", shell(script)...)
			return err == nil && regexp.MustCompile(want).Match(out)
		})
	}

	for i, line := range strings.Split(strings.TrimSpace(block("changewatch server")), "\n") {
		check(t, host.Start(ctx, fmt.Sprint(i), shell(line)...))
	}
	await("changewatch status", "1 of 1 online")
	await(block("changewatch exclusions"), "Destinations added: 2")
	await("for i in $(seq 4 29); do echo 198.19.$i.0/24; done | changewatch destinations add -", "added: 26")
	await("changewatch paths --through 198.18.1.2 --count", "^28\n")
	await("changewatch route office 198.19.3.1", `(?s)1 +198.18.0.1 .*2 +198.18.1.2 .*3 +198.19.3.1 .*Ends: reached`)

	check(t, host.Start(ctx, "watch", shell(block("changewatch watch"))...))
	check(t, gateway.IP(ctx, "route replace default via 198.18.2.2"))
	await("cat host-watch.log", "event 1 open: 28 paths at 1 vantage point, 100% verified")
	await(block("changewatch event 1"), `(?s)Suspects [^\n]*198.18.1.2.*customer=acme +2.*new  198.18.0.1 198.18.2.2 198.19.3.1 .*\[198.18.1.2\] -> \[198.18.2.2\].*Wrote event-1.html`)
	check(t, gateway.IP(ctx, "route replace default via 198.18.1.2"))
	await("cat host-watch.log", "event 1 undone")
	await("grep ' open: ' host-watch.log | cut -d' ' -f2- | uniq -d", "^$")
}
