package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/stage"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// maxFollowed is about how many results are followed to the end. A larger run follows a share of its paths.
	// Results are saved and lost in batches of dozens, so that still catches a loss.
	maxFollowed = 2_000_000
	// alwaysFollowed is how many of the readers' favourite paths are followed in any case.
	alwaysFollowed = 10_000
	// maxKeys is how many paths one request may name.
	maxKeys = 10_000
)

// record is what the probers and readers of a run sent and got back.
type record struct {
	net       *network.Network
	popular   *popularity
	witnesses []*promise.Witness
	// acks has a beat for each sync that had results acknowledged, and orders for each that brought some.
	acks, orders []pulse
	ackLatency   latencies

	mu     sync.RWMutex
	closed bool
	broken error
}

func newRecord(n *network.Network) *record {
	r := &record{net: n, popular: newPopularity(n), acks: make([]pulse, len(n.VPs)), orders: make([]pulse, len(n.VPs))}
	favourites := make([]map[route.Addr]bool, len(n.VPs))
	for vp := range favourites {
		favourites[vp] = map[route.Addr]bool{}
	}
	for rank := range alwaysFollowed {
		p := r.popular.at(rank)
		favourites[p.vp][n.Dests[p.dest]] = true
	}
	oneIn := uint64(float64(len(n.VPs)*n.Scenario.Budget)*n.Scenario.Duration.Seconds()/maxFollowed) + 1
	for vp := range n.VPs {
		r.witnesses = append(r.witnesses, promise.NewWitness(func(dest route.Addr) bool {
			hash := (binary.BigEndian.Uint64(dest[:8]) ^ binary.BigEndian.Uint64(dest[8:]) + uint64(vp)) * 0x9e3779b97f4a7c15
			return hash>>32%oneIn == 0 || favourites[vp][dest]
		}))
	}
	return r
}

// audit reads the log of one run of a prober.
func (r *record) audit(vp int, log io.Reader) {
	probing := false
	for entry, err := range prober.ReadAudit(log) {
		if err != nil {
			r.mu.Lock()
			r.broken = fmt.Errorf("the audit log of %s: %w", r.net.VPs[vp].Name, err)
			r.mu.Unlock()
			break
		}
		r.while(func() { r.sync(vp, entry) })
		// A restarted prober may deliver its spool long before it gets the lease, and is not healthy until then.
		if probing = probing || len(entry.Started) > 0; probing && len(entry.Acked) > 0 {
			r.acks[vp].beat(promise.Wall(entry.Answered))
		}
		if entry.Ordered > 0 {
			r.orders[vp].beat(promise.Wall(entry.Answered))
		}
	}
	_, _ = io.Copy(io.Discard, log)
}

func (r *record) sync(vp int, entry *prober.AuditRecord) {
	w, answered := r.witnesses[vp], promise.Wall(entry.Answered)
	for _, s := range entry.Started {
		w.Started(s.Order, promise.Wall(s.At))
	}
	for _, b := range entry.Acked {
		w.Acked(b.Results, answered)
	}
	if len(entry.Acked) > 0 {
		r.ackLatency.add(time.Duration(entry.Answered - entry.Asked))
	}
}

func (r *record) read(p path, read promise.Read) {
	r.while(func() { r.witnesses[p.vp].Read(r.net.Dests[p.dest], read) })
}

// while adds to the record unless it is closed.
func (r *record) while(add func()) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.closed {
		add()
	}
}

// close ends the record, though the probers go on. The cluster must show all that is in it from now on.
func (r *record) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	return r.broken
}

// judge checks the closed record against what the cluster now serves.
func (r *record) judge(ctx context.Context, s *stage.Stage, log *network.Log) (promise.Verdict, error) {
	clock, verdicts := promise.ClockOf(r.witnesses), make([]promise.Verdict, len(r.witnesses))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(32)
	for vp, w := range r.witnesses {
		g.Go(func() error {
			name := r.net.VPs[vp].Name
			finals, err := readFinals(ctx, s, vp, w)
			if err != nil {
				return fmt.Errorf("reading back the paths of %s: %w", name, err)
			}
			for seen := range log.Probes(vp) {
				if f := finals[r.net.Dests[seen.Dest]]; f != nil {
					f.Probes = append(f.Probes, promise.WallOf(s.Zero).Add(seen.At))
				}
			}
			verdicts[vp] = w.Judge(name, finals, clock, func(dest route.Addr, undo probe.Errand) route.Time {
				at, failed := undoneAt(ctx, s.Client, &api.PathKey{VantagePoint: string(name), Destination: dest.String()}, undo)
				err = cmp.Or(err, failed)
				return at
			})
			return err
		})
	}
	var all promise.Verdict
	err := g.Wait()
	for _, v := range verdicts {
		all.Merge(v)
	}
	return all, err
}

// undoneAt is a promise.UndoneAt that asks as any client would.
func undoneAt(ctx context.Context, c *client.Client, path *api.PathKey, undo probe.Errand) (route.Time, error) {
	about, err := c.GetEvent(ctx, &api.GetEventRequest{Id: undo.ID, Round: undo.Round})
	if !answered(err) {
		return 0, fmt.Errorf("reading %s: %w", undo, err)
	}
	if about.GetEvent().GetStatus() != api.EventStatus_EVENT_STATUS_UNDONE {
		return 0, nil
	}
	req := &api.ListPathsRequest{
		EventId: undo.ID, Round: undo.Round, Only: []*api.PathKey{path},
		States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED},
	}
	for {
		page, err := c.ListPaths(ctx, req)
		if len(page.GetPaths()) > 0 {
			return wire.Time(about.GetEvent().GetClosedAt()), nil
		}
		// A busy server may give an empty page that is not the last.
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return 0, err
		}
	}
}

func readFinals(ctx context.Context, s *stage.Stage, vp int, w *promise.Witness) (map[route.Addr]*promise.Final, error) {
	name, finals, byName := string(s.Net.VPs[vp].Name), map[route.Addr]*promise.Final{}, map[string]*promise.Final{}
	var keys []*api.PathKey
	var histories errgroup.Group
	histories.SetLimit(readsAtOnce)
	for _, dest := range w.Dests() {
		f := &promise.Final{}
		key := &api.PathKey{VantagePoint: name, Destination: dest.String()}
		finals[dest], byName[key.Destination], keys = f, f, append(keys, key)
		if w.NeedsHistory(dest) {
			histories.Go(func() (err error) {
				f.History, err = readHistory(ctx, s, key)
				return err
			})
		}
	}
	if err := histories.Wait(); err != nil {
		return nil, err
	}
	for only := range slices.Chunk(keys, maxKeys) {
		for page, err := range s.Client.Paths(ctx, &api.ListPathsRequest{Only: only, PageSize: maxKeys}) {
			if err != nil {
				return nil, err
			}
			for _, p := range page.Paths {
				byName[p.Destination].Checked = wire.Time(p.CheckedAt)
			}
		}
	}
	return finals, nil
}

func readHistory(ctx context.Context, s *stage.Stage, key *api.PathKey) (rows []route.Trace, err error) {
	history, err := s.Client.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: key.VantagePoint, Destination: key.Destination, Limit: maxKeys})
	if !answered(err) {
		return nil, err
	}
	for _, change := range history.GetChanges() {
		row, err := wire.ParseTrace(change.Route)
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}
