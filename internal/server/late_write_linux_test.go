package server_test

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// sleepy is the listener of a server that is paused while it is locked. The kernel takes connections all the same.
type sleepy struct {
	net.Listener
	paused *sync.Mutex
}

func (l sleepy) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.paused.Lock()
	defer l.paused.Unlock()
	return conn, err
}

func TestAPausedServerDropsTheWritesThatTheirCallersGaveUp(t *testing.T) {
	t.Parallel()
	const writes = 5
	var paused sync.Mutex
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	c.Configure(0, func(cfg *server.Config) { cfg.Listener = sleepy{cfg.Listener, &paused} })
	c.Run(0)
	c.AwaitReady()
	all := &api.UpdateExclusionsRequest{}
	for i := range writes {
		all.Add = append(all.Add, fmt.Sprintf("192.0.2.%d/32", i))
	}
	must(c.Client.UpdateExclusions(t.Context(), all))
	for _, prefix := range all.GetAdd() {
		paused.Lock()
		conn, body := must(net.Dial("tcp", c.Addresses[0])).(*net.TCPConn), fmt.Sprintf(`{"remove": [%q]}`, prefix)
		// The blank line keeps the server's own reader from noticing the close, which it would otherwise race with the write.
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s\r\n",
			api.ChangewatchUpdateExclusionsProcedure, len(body), body)
		must(0, conn.CloseWrite())
		servertest.Await(t, "the close to reach the server's kernel", func() bool { return closeAcknowledged(conn) })
		paused.Unlock()
		_, _ = io.Copy(io.Discard, conn) // it ends, one way or another, when the server is done
		must(0, conn.Close())
	}
	if left := must(c.Client.ListExclusions(t.Context(), &api.ListExclusionsRequest{})).GetPrefixes(); len(left) != writes {
		t.Errorf("%d of %d exclusions are left", len(left), writes)
	}
}

func closeAcknowledged(conn *net.TCPConn) (yes bool) {
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) {
		yes = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).State == unix.BPF_TCP_FIN_WAIT2
	}))
	return yes
}
