// Readers floods one server on loopback with large reads, and reports its memory and its acknowledgements meanwhile.
//
//	go run ./journal/readers ADDRESS PID streams|pages
package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/link"
)

const request = `{"details": true, "page_size": 10000}`

func main() {
	address, pid, mode := os.Args[1], os.Args[2], os.Args[3]
	fmt.Printf("before: %s kB, acknowledgements %v\n", peak(pid), acks(address, 8*time.Second))
	var answered, refused atomic.Int64
	ctx, stop := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	for range map[string]int{"streams": 128, "pages": 100}[mode] {
		readers.Go(func() {
			for ctx.Err() == nil {
				if ok, err := read(ctx, address, mode == "streams"); ok {
					answered.Add(1)
				} else if err == nil {
					refused.Add(1)
				}
			}
		})
	}
	during := acks(address, 20*time.Second)
	stop()
	readers.Wait()
	fmt.Printf("%s: %s kB, acknowledgements %v, %d answered, %d refused\n", mode, peak(pid), during, answered.Load(), refused.Load())
}

// read takes a page within 10 s, or opens a stream and does not drain it.
func read(ctx context.Context, address string, stream bool) (answered bool, err error) {
	path, kind, body, limit := api.ChangewatchListPathsProcedure, "application/json", request, 10*time.Second
	if stream {
		path, kind, body, limit = api.ChangewatchStreamPathsProcedure, "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(request))})+request, time.Minute
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, strings.NewReader(body))
	req.Header = http.Header{"Content-Type": {kind}, "Accept-Encoding": {"identity"}}
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return false, err
	}
	defer res.Body.Close()
	head, err := io.ReadAll(io.LimitReader(res.Body, 100))
	if err != nil || strings.Contains(string(head), "resource_exhausted") {
		return false, err
	}
	if stream {
		<-ctx.Done()
		return true, nil
	}
	_, err = io.Copy(io.Discard, res.Body)
	return err == nil, err
}

// acks returns the median and the 99th percentile of a prober's calls.
func acks(address string, lasts time.Duration) [2]time.Duration {
	line, holder := link.NewProber([]string{address}, link.New(nil, nil)), lease.NewHolder("a", probe.Process{Nonce: 1}, 0)
	var times []time.Duration
	for start := time.Now(); time.Since(start) < lasts; time.Sleep(25 * time.Millisecond) {
		req, began := holder.Request(time.Since(start)), time.Now()
		_, _ = line.Sync(context.Background(), &req) // a failure counts by its time
		times = append(times, time.Since(began).Round(100*time.Microsecond))
	}
	slices.Sort(times)
	return [2]time.Duration{times[len(times)/2], times[len(times)*99/100]}
}

func peak(pid string) string {
	status, _ := os.ReadFile("/proc/" + pid + "/status")
	return regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(string(status))[1]
}
