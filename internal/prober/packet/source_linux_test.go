package packet

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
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
	if got := new(raw).usualSource(spread6()); got.String() != "2001:db8::2" {
		t.Error("the source is", got)
	}
}
