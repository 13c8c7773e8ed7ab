package rig

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/proxy"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t *testing.T) *Rig {
	r := must(New("/bin/sh", t.TempDir(), true))
	t.Cleanup(r.Close)
	return r
}

// arrives reports whether a byte written to one end comes out of the other within wait.
func arrives(from, to net.Conn, wait time.Duration) bool {
	must(from.Write([]byte{1}))
	_ = to.SetReadDeadline(time.Now().Add(wait))
	_, err := to.Read(make([]byte, 1))
	return err == nil
}

func TestCutsHoldBytesBackUntilTheyHeal(t *testing.T) {
	const long, short = 30 * time.Second, 50 * time.Millisecond
	for kind, hears := range map[scenario.FaultKind]time.Duration{scenario.Partition: short, scenario.OneWay: long} {
		r := newRig(t)
		address := must(r.FreeAddress())
		l := must(net.Listen("tcp", address))
		defer l.Close()
		server := must(r.Add(Spec{Name: "server", Machine: true, Address: address}))
		caller := must(r.Add(Spec{Name: "caller", Machine: true}))
		socks := must(proxy.SOCKS5("tcp", caller.Args[len(caller.Args)-1], nil, nil)).(proxy.ContextDialer)
		near := must(socks.DialContext(context.Background(), "tcp", address))
		far := must(l.Accept())

		heal := must(r.Inflict(scenario.Fault{Kind: kind}, []*Process{server}))
		if got := arrives(near, far, hears); got != (kind == scenario.OneWay) {
			t.Errorf("%s: the target heard: %v", kind, got)
		}
		if arrives(far, near, short) {
			t.Errorf("%s: the target was heard", kind)
		}
		if err := heal(); err != nil || !arrives(far, near, long) || !arrives(near, far, long) {
			t.Errorf("%s: the link did not heal: %v", kind, err)
		}
		near.Close()
		far.Close()
	}
}

func TestASlowLinkDeliversAllThatItsTargetSendsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, target, other := newSwitchboard(), &Process{}, &Process{}
		heal := must((&Rig{net: s}).Inflict(scenario.Fault{Kind: scenario.SlowLink}, []*Process{target}))
		took := func(from, to *Process) time.Duration {
			sender, src := net.Pipe()
			dst, receiver := net.Pipe()
			go s.carry(from, to, src, dst)
			began := time.Now()
			for _, word := range []string{"one", "two", "three"} {
				must(sender.Write([]byte(word)))
			}
			sender.Close()
			if got := must(io.ReadAll(receiver)); string(got) != "onetwothree" {
				t.Errorf("%q arrived", got)
			}
			return time.Since(began)
		}
		if out, in := took(target, other), took(other, target); out != slowBy || in != 0 {
			t.Errorf("bytes took %v from the target, and %v to it", out, in)
		}
		if must(0, heal()); took(target, other) != 0 {
			t.Error("the link stayed slow")
		}
	})
}

func TestACutLinkLeavesEveryOtherLinkAlone(t *testing.T) {
	r := newRig(t)
	var servers []*Process
	var listeners []net.Listener
	for _, name := range []string{"a", "b", "c"} {
		address := must(r.FreeAddress())
		l := must(net.Listen("tcp", address))
		defer l.Close()
		servers, listeners = append(servers, must(r.Add(Spec{Name: name, Machine: true, Address: address}))), append(listeners, l)
	}
	var links [3][2]net.Conn
	for i, caller := range servers {
		socks := must(proxy.SOCKS5("tcp", caller.Args[len(caller.Args)-1], nil, nil))
		links[i] = [2]net.Conn{must(socks.Dial("tcp", servers[(i+1)%3].Address)), must(listeners[(i+1)%3].Accept())}
		defer links[i][0].Close()
		defer links[i][1].Close()
	}
	heal := must(r.Inflict(scenario.Fault{Kind: scenario.CutLink}, servers[:2]))
	for i, wait := range []time.Duration{50 * time.Millisecond, time.Minute, time.Minute} {
		if there, back := arrives(links[i][0], links[i][1], wait), arrives(links[i][1], links[i][0], wait); there != (i > 0) || back != (i > 0) {
			t.Errorf("from %s to the next, bytes got there: %t, and back: %t", servers[i].Name, there, back)
		}
	}
	if err := heal(); err != nil || !arrives(links[0][0], links[0][1], time.Minute) {
		t.Errorf("the link did not heal: %v", err)
	}
}

// shell adds a process that runs script, with its data directory as $2, and returns the lines that it sends to its tap.
func shell(r *Rig, script string) (*Process, <-chan string) {
	lines := make(chan string, 1000)
	return must(r.Add(Spec{Name: "sh", Machine: true, Args: []string{"-c", script, "sh"}, Tap: func(f *os.File) {
		for s := bufio.NewScanner(f); s.Scan(); {
			lines <- s.Text()
		}
	}})), lines
}

func TestRestartsFindTheDiskThatTheFaultLeft(t *testing.T) {
	r := newRig(t)
	p, lines := shell(r, `mkdir -p "$2"; printf x >>"$2/f"; echo $(cat "$2/f") >&3; exec sleep 600`)
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	<-lines
	if err := Snapshot([]*Process{p}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		kind scenario.FaultKind
		want string
	}{{scenario.Kill, "xx"}, {scenario.Kill, "xxx"}, {scenario.Rollback, "xx"}, {scenario.Wipe, "x"}} {
		if err := must(r.Inflict(scenario.Fault{Kind: step.kind}, []*Process{p}))(); err != nil {
			t.Fatal(err)
		}
		if got := <-lines; got != step.want {
			t.Errorf("after %s the file holds %q, want %q", step.kind, got, step.want)
		}
	}
	if err := r.Err(); err != nil {
		t.Errorf("faults counted as failures: %v", err)
	}
}

func TestFullDiskFailsWrites(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs prlimit")
	}
	r := newRig(t)
	p, lines := shell(r, `trap '' XFSZ; mkdir -p "$2"; while sleep 0.01; do printf x >"$2/f" && echo ok >&3 || echo full >&3; done`)
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	free := must(r.Inflict(scenario.Fault{Kind: scenario.FullDisk}, []*Process{p}))
	for <-lines != "full" {
	}
	if _, err := os.Stat(filepath.Join(p.data, "f")); errors.Join(err, free()) != nil {
		t.Fatal("the disk was not freed")
	}
	for <-lines != "ok" {
	}
}

func TestAnUnexplainedExitIsReported(t *testing.T) {
	r := newRig(t)
	p, _ := shell(r, `echo "panic: boom"; exit 2`)
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	for r.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if !strings.Contains(r.Err().Error(), "panic: boom") {
		t.Errorf("the error leaves out the cause: %v", r.Err())
	}
}
