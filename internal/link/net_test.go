package link_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/internal/link"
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
