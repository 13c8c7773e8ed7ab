package stage

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
)

// scrapeEvery is how often servers that are not the stage's own are asked for their metrics.
const scrapeEvery = 5 * time.Second

// Usage returns what each server has taken so far. Of the parts of a run, only the first knows.
func (s *Stage) Usage() (usage []rig.Usage) {
	if s.meter != nil {
		return s.meter.read()
	}
	for _, p := range s.ServerProcesses {
		usage = append(usage, p.Usage())
	}
	return usage
}

// meter follows servers through their metrics, across restarts.
type meter struct {
	net     *link.Net
	token   string
	servers []string
	stop    context.CancelFunc

	mu    sync.Mutex
	usage []rig.Usage
	// cpu is each server's own count, which begins again when it restarts.
	cpu []time.Duration
}

func startMeter(ctx context.Context, servers []string, token string) (*meter, error) {
	m := &meter{net: link.New(nil, nil), token: token, servers: servers, usage: make([]rig.Usage, len(servers)), cpu: make([]time.Duration, len(servers))}
	if token != "" {
		pin, err := auth.PinOf(token)
		if err != nil {
			return nil, err
		}
		m.net = link.New(pin.TLS(), nil)
	}
	ctx, m.stop = context.WithCancel(ctx)
	for server := range servers {
		go func() {
			for live := true; live; live = Sleep(ctx, scrapeEvery) {
				// A server that is down keeps its last figures.
				if values, err := m.scrape(ctx, server); err == nil {
					m.note(server, values)
				}
			}
		}()
	}
	return m, nil
}

// scrape returns a server's metrics that have no labels.
func (m *meter) scrape(ctx context.Context, server int) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*scrapeEvery)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.net.URL(m.servers[server], "/metrics"), nil)
	if err != nil {
		return nil, err
	}
	if m.token != "" {
		req.Header.Set("Authorization", "Bearer "+m.token)
	}
	res, err := m.net.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the metrics of %s: %s", m.servers[server], res.Status)
	}
	values, lines := map[string]float64{}, bufio.NewScanner(res.Body)
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); !strings.ContainsAny(name, "#{") {
			values[name], _ = strconv.ParseFloat(value, 64) // each of ours is a number
		}
	}
	return values, lines.Err()
}

func (m *meter) note(server int, values map[string]float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	u, cpu := &m.usage[server], time.Duration(values["process_cpu_seconds_total"]*float64(time.Second))
	if u.CPU += cpu; cpu >= m.cpu[server] {
		u.CPU -= m.cpu[server]
	}
	m.cpu[server] = cpu
	u.PeakRSS, u.Disk = max(u.PeakRSS, int64(values["process_resident_memory_bytes"])), int64(values["changewatch_disk_bytes"])
}

func (m *meter) read() []rig.Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.usage)
}
