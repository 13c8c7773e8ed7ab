package link_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
)

// slowLink carries 64 KiB a second towards the server, and has a deep queue each way.
func slowLink(running *sync.WaitGroup) (caller, server net.Conn) {
	caller, near := net.Pipe()
	far, server := net.Pipe()
	carry := func(to, from net.Conn, perByte time.Duration) {
		queue := make(chan []byte, 1024)
		running.Go(func() {
			defer close(queue)
			for {
				packet := make([]byte, 4<<10)
				n, err := from.Read(packet)
				if err != nil {
					return
				}
				queue <- packet[:n]
			}
		})
		for packet := range queue {
			time.Sleep(time.Duration(len(packet)) * perByte)
			_, _ = to.Write(packet) // the queue is drained in any case
		}
		to.Close()
	}
	running.Go(func() { carry(far, near, time.Second/(64<<10)) })
	running.Go(func() { carry(near, far, 0) })
	return caller, server
}

// accepting is a listener of the connections that it is sent.
type accepting chan net.Conn

func (l accepting) Accept() (net.Conn, error) {
	if c, ok := <-l; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (accepting) Close() error   { return nil }
func (accepting) Addr() net.Addr { return &net.TCPAddr{} }

func TestAnUploadOverTLSOutlastsASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running sync.WaitGroup
		defer running.Wait()
		key, listener := auth.NewKey(), make(accepting, 1)
		caller, server := slowLink(&running)
		defer caller.Close()
		listener <- server
		close(listener)
		web := &http.Server{
			TLSConfig: key.ServerTLS("server", func() *tls.Certificate { return nil }),
			Handler:   http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }),
		}
		defer web.Close()
		running.Go(func() { _ = web.ServeTLS(listener, "", "") })
		n := link.New(key.PeerTLS(), func(context.Context, string, string) (net.Conn, error) { return caller, nil })
		for _, size := range []int{1, 2 << 20} { // the first learns how long the server lets frames be
			res, err := n.Post(n.URL("server:1", "/"), "text/plain", bytes.NewReader(make([]byte, size)))
			if err != nil {
				t.Fatal(err)
			}
			if res.Body.Close(); res.ProtoMajor != 2 {
				t.Errorf("it spoke %s", res.Proto)
			}
		}
	})
}
