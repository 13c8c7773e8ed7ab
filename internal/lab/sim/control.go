package sim

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
)

// Handler serves the control interface: POST /start and GET /status answer with a Status, GET /log with the log.
func (s *Sim) Handler() http.Handler {
	// A failed write means that the client has gone, and it sees that itself.
	status := func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(s.Status()) }
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", status)
	mux.HandleFunc("POST /start", func(w http.ResponseWriter, r *http.Request) {
		s.Start()
		status(w, r)
	})
	mux.HandleFunc("GET /log", func(w http.ResponseWriter, _ *http.Request) { _ = writeLog(w, s.Log()) })
	return mux
}

// writeLog sends a track at a time, as one message of gob has a limit that a long log exceeds.
func writeLog(w io.Writer, log *network.Log) error {
	out := gob.NewEncoder(w)
	err := out.Encode(network.Log{MaxProbesPerRouter: log.MaxProbesPerRouter, Tracks: make([]network.Track, len(log.Tracks))})
	for vp := 0; err == nil && vp < len(log.Tracks); vp++ {
		err = out.Encode(log.Tracks[vp])
	}
	return err
}

// Client controls a simulator in another process, or on another machine. Every call may be repeated.
type Client struct {
	// Addr is the HOST:PORT of the control interface.
	Addr string
}

// Start begins the warm-up, unless it has begun, and returns when the scenario's clock reads 0 by this machine's.
func (c Client) Start(ctx context.Context) (time.Time, error) {
	var zero time.Time
	// The quickest of a few calls leaves the least doubt about when the clock was read.
	for i, quickest := 0, time.Duration(0); i < 3; i++ {
		sent := time.Now()
		status, err := c.status(ctx, http.MethodPost, "/start")
		if err != nil {
			return zero, err
		}
		if took := time.Since(sent); i == 0 || took < quickest {
			// On one machine the simulator's own figure is exact, and an estimate would date probes before their orders.
			earliest := sent.Add(-status.Now)
			zero, quickest = earliest.Add(min(max(status.Zero.Sub(earliest), 0), took)), took
		}
	}
	return zero, nil
}

// Status returns the simulator's counts.
func (c Client) Status(ctx context.Context) (Status, error) {
	return c.status(ctx, http.MethodGet, "/status")
}

func (c Client) status(ctx context.Context, method, path string) (status Status, err error) {
	err = c.call(ctx, method, path, func(r io.Reader) error { return json.NewDecoder(r).Decode(&status) })
	return status, err
}

// Log fetches the probes seen so far.
func (c Client) Log(ctx context.Context) (*network.Log, error) {
	log := &network.Log{}
	return log, c.call(ctx, http.MethodGet, "/log", func(r io.Reader) error {
		in := gob.NewDecoder(r)
		err := in.Decode(log)
		for vp := 0; err == nil && vp < len(log.Tracks); vp++ {
			err = in.Decode(&log.Tracks[vp])
		}
		return err
	})
}

func (c Client) call(ctx context.Context, method, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Addr+path, nil)
	if err != nil {
		return err
	}
	// A transport of its own goes straight there, whatever proxy the environment names.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("the simulator at %s: %w", c.Addr, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not a simulator's control address: it answered %s", c.Addr, response.Status)
	}
	if err := read(response.Body); err != nil {
		return fmt.Errorf("reading %s from the simulator at %s: %w", path, c.Addr, err)
	}
	return nil
}
