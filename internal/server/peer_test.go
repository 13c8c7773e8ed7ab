package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// lossy is a connection that sends nothing, without a word, once it is cut.
type lossy struct {
	net.Conn
	cut *atomic.Bool
}

func (l lossy) Write(p []byte) (int, error) {
	if l.cut.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

// With one replica of each shard, the two ends of the link must call each other for reads and writes alike.
func TestCallsGoRoundACutLink(t *testing.T) {
	key := filepath.Join(t.TempDir(), "cluster.key")
	must(0, os.WriteFile(key, auth.NewKey().PEM(), 0o600))
	for name, keyFile := range map[string]string{"plain": "", "TLS": key} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.Plan(t, 3, server.Config{Replicas: 1, KeyFile: keyFile})
			var cut atomic.Bool
			for i := range 2 {
				c.Configure(i, func(cfg *server.Config) {
					cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
						conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
						if err == nil && address == c.Addresses[1-i] {
							conn = lossy{conn, &cut}
						}
						return conn, err
					}
				})
			}
			for i := range 3 {
				c.Run(i)
			}
			c.AwaitReady()
			cut.Store(true)
			for i := range 20 {
				vp, writer, reader := fmt.Sprint("vp", i/2), c.Dial(c.Addresses[i%2]), c.Dial(c.Addresses[1-i%2])
				hop := fmt.Sprint("192.0.2.", i+1)
				must(writer.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record(vp, time.Now().Add(time.Duration(i-60)*time.Second), hop)}}))
				if got := must(reader.GetRoute(t.Context(), routeOf(vp))).GetRoute().GetHops(); got[0] != hop {
					t.Fatalf("read %v after writing %s", got, hop)
				}
			}
		})
	}
}

// A client shuns a server for a while after one slow answer, so it is a whole round with no detour that is awaited.
func TestReadsAboutPathsFindTheServersThatHoldThem(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	const vps = 8
	var holds [3]int
	var holder [vps]int
	for i := range vps {
		vp := fmt.Sprint("vp", i)
		must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record(vp, time.Now().Add(-time.Hour), "192.0.2.1")}}))
		for s, address := range c.Addresses {
			res, err := http.Post("http://"+address+api.ChangewatchGetRouteProcedure, "application/json", bytes.NewReader(must(protojson.Marshal(routeOf(vp)))))
			must(0, err)
			if must(0, res.Body.Close()); res.StatusCode == http.StatusOK && res.Header.Get(link.HoldersHeader) == "" {
				holds[s], holder[i] = holds[s]+1, s
			}
		}
	}
	if slices.Contains(holds[:], 0) || holds[0]+holds[1]+holds[2] != vps {
		t.Fatalf("the servers hold %v of %d vantage points", holds, vps)
	}
	answered := func() (reads [3]int) {
		for s, address := range c.Addresses {
			res, err := http.Get("http://" + address + "/metrics")
			must(0, err)
			text := must(io.ReadAll(res.Body))
			must(0, res.Body.Close())
			count := regexp.MustCompile(`changewatch_calls_total\{code="ok",method="GetRoute"\} (\d+)`).FindSubmatch(text)
			reads[s] = must(strconv.Atoi(string(count[1])))
		}
		return reads
	}
	for i, s := range holder {
		read := routeOf(fmt.Sprint("vp", i))
		servertest.Await(t, fmt.Sprintf("server %d alone to answer a second read of vp%d", s, i), func() bool {
			cl := c.Dial(c.Addresses...) // an older one may shun a server that was slow, for as long as the machine is busy
			must(cl.GetRoute(t.Context(), read))
			want := answered()
			want[s]++
			must(cl.GetRoute(t.Context(), read))
			return answered() == want
		})
	}
}
