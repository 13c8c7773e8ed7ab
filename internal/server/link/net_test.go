package link_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/internal/server/link"
)

func TestCallsThatAreGivenUpCostNoHandshake(t *testing.T) {
	arrived := make(chan struct{})
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		<-r.Context().Done()
	}))
	web.EnableHTTP2 = true
	web.StartTLS()
	defer web.Close()
	var dials atomic.Int64
	n := link.New(web.Client().Transport.(*http.Transport).TLSClientConfig, func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	defer n.CloseIdleConnections()
	for range 10 {
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { <-arrived; giveUp() }()
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, web.URL, nil)
		if res, err := n.Do(req); err == nil {
			_ = res.Body.Close()
		}
	}
	if dials.Load() != 1 {
		t.Errorf("ten calls took %d connections", dials.Load())
	}
}

func TestOnlySyncIsInHTTP1(t *testing.T) {
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	web.EnableHTTP2, web.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	web.StartTLS()
	defer web.Close()
	n := link.New(web.Client().Transport.(*http.Transport).TLSClientConfig, nil)
	defer n.CloseIdleConnections()
	for path, want := range map[string]int{string(link.Sync): 1, string(link.Leader): 2} {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, web.URL+path, nil)
		res, err := n.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if _ = res.Body.Close(); res.ProtoMajor != want {
			t.Errorf("%s went in %s", path, res.Proto)
		}
	}
}
