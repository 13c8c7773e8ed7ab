package netns

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheGuideToAFirstEventWorksAsWritten(t *testing.T) {
	o := newOffice(t)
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

	for i, line := range strings.Split(strings.TrimSpace(block("changewatch server")), "\n") {
		o.start(fmt.Sprint(i), line)
	}
	o.await("changewatch status", "1 of 1 online")
	o.await(block("changewatch exclusions"), "Destinations added: 2")
	o.await("for i in $(seq 4 29); do echo 198.19.$i.0/24; done | changewatch destinations add -", "added: 26")
	o.await("changewatch paths --through 198.18.1.2 --count", "^28\n")
	o.await("changewatch route office 198.19.3.1", `(?s)1 +198.18.0.1 .*2 +198.18.1.2 .*3 +198.19.3.1 .*Ends: reached`)

	o.start("watch", block("changewatch watch"))
	o.on("gateway", "ip route replace default via 198.18.2.2")
	o.await("cat host-watch.log", "event 1 open: 28 paths rerouted, .*198.18.1.2.*100% verified")
	o.await(block("changewatch event 1"), `(?s)Suspects [^\n]*198.18.1.2.*customer=acme +2.*new  198.18.0.1 198.18.2.2 198.19.3.1 .*\[198.18.1.2\] -> \[198.18.2.2\].*Wrote event-1.html`)
	o.on("gateway", "ip route replace default via 198.18.1.2")
	o.await("cat host-watch.log", "event 1 undone")
	o.await("grep ' open: ' host-watch.log | cut -d' ' -f2- | uniq -d", "^$")
}
