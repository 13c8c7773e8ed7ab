package loopback

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAClaimedPortIsFreeWhileChildrenAreBeingStarted(t *testing.T) {
	var starting sync.WaitGroup
	t.Cleanup(starting.Wait)
	for range 4 {
		starting.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.CommandContext(t.Context(), "true").Run()
			}
		})
	}
	for range 1000 {
		address, claim, err := Claim()
		if err != nil {
			t.Fatal(err)
		}
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if err := release(l.(*net.TCPListener)); err != nil {
			t.Fatal(err)
		}
		claim.Close()
	}
}
