package quality_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/quality/meter"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

const dests = 200

// Each vantage point has a first hop of its own name. From there the destinations take these ways by turns.
var (
	vps  = []route.VP{"a", "b", "c"}
	ways = []string{"mnpq", "mnpr", "mst", "msu"}
)

// world is one shard that watches a small network. Its faults are by the letter of the hop that a link leads to.
type world struct {
	t       *testing.T
	random  *rand.Rand
	shard   *shard.State
	rows    *shard.MemRows
	catalog *catalog.State
	meter   *meter.Meter
	state   quality.State
	minute  quality.Minute
	sheet   *quality.Sheet

	// delay and loss befall all that crosses a link, and late and rationed only the replies of its router.
	delay, late    map[byte]time.Duration
	loss, rationed map[byte]float64
	// detour replaces a hop, unknown to the shard.
	detour map[byte]byte
	// sprayed is the share of packets that a hop sends down another branch, where half the routers are silent.
	sprayed map[byte]float64
	checks  int
	udp     bool
}

func dest(i int) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{203, 0, 113, byte(i)})) }

func routeOf(vp route.VP, i int) (letters string, r route.Route) {
	letters = string(vp) + ways[i%len(ways)]
	for _, letter := range []byte(letters) {
		r.Hops = append(r.Hops, routetest.Hop(letter))
	}
	r.Hops, r.Stop = append(r.Hops, dest(i)), route.Reached
	return letters + ".", r
}

// newWorld has had one quiet minute.
func newWorld(t *testing.T) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(1, 2)), catalog: catalog.New(), minute: 30_000_000, checks: 3000}
	load, labels := &shard.Entry{Now: w.minute.Start()}, &catalog.Entry{}
	for i := range dests {
		labels.Labels = append(labels.Labels, catalog.Labelled{Dest: dest(i), Labels: map[string]string{"way": ways[i%len(ways)], "weight": "2"}})
		for _, vp := range vps {
			_, r := routeOf(vp, i)
			load.Records = append(load.Records, route.Record{VP: vp, Dest: dest(i), Trace: route.Trace{Route: r, At: load.Now.Add(-time.Hour)}})
		}
	}
	state, rows := shard.NewInMemory()
	state.Do(load, rows)
	w.catalog.Do(labels)
	w.shard, w.rows, w.meter = state, rows, meter.New(w.minute.Start())
	return w.run(1)
}

func (w *world) failOver() { w.meter = meter.New(w.minute.Start().Add(time.Second)) }

func (w *world) check(vp route.VP) probe.Result {
	i := w.random.IntN(dests)
	letters, r := routeOf(vp, i)
	n := len(r.Hops)
	first := min(1+w.random.IntN(n+2), n)
	result := probe.Result{Dest: dest(i), At: w.minute.Start().Add(30 * time.Second)}
	for _, ttl := range []int{first, min(first+1, n), n} {
		end := letters[ttl-1]
		rtt, lost := w.late[end]+time.Duration(w.random.ExpFloat64()*2e6), w.random.Float64() < 0.01+w.rationed[end]
		for _, letter := range []byte(letters[:ttl]) {
			rtt, lost = rtt+2*time.Millisecond+w.delay[letter], lost || w.random.Float64() < w.loss[letter]
		}
		other := w.detour[end]
		for _, letter := range []byte(letters[:ttl-1]) {
			if share := w.sprayed[letter]; share > 0 && w.random.Float64() < share {
				other, lost = 'x', lost || w.random.IntN(2) == 0
			}
		}
		if result.TTL = uint8(ttl); lost {
			result.Unanswered++
			continue
		}
		result.Hop, result.Timing = r.At(ttl), probe.NewTiming(rtt, uint8(first), w.udp)
		if other != 0 {
			result.Hop = routetest.Hop(other)
		}
		break
	}
	return result
}

// stored passes a value through its encoding.
func stored[T any](t *testing.T, v T) (out T) {
	data, err := codec.Marshal(v)
	if err == nil {
		err = codec.Unmarshal(data, &out)
	}
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func (w *world) run(minutes int) *world {
	for range minutes {
		for _, vp := range vps {
			save := shard.Save{VP: vp, Batch: probe.Batch{Epoch: 1, Seq: uint64(w.minute)}}
			for range w.checks {
				save.Batch.Results = append(save.Batch.Results, w.check(vp))
			}
			w.meter.Hear(shard.Saves{save, save})
		}
		r := w.meter.Report(stored(w.t, w.state.Ask(0, w.minute)), func(read func(*shard.State)) { read(w.shard) }, func(read func(*catalog.State)) { read(w.catalog) })
		w.sheet = w.state.Advance(w.minute, []*quality.Report{stored(w.t, r)})
		w.state, w.minute = stored(w.t, w.state), w.minute+1
	}
	return w
}

func (w *world) link(letter byte) quality.Figures {
	return w.sheet.Links[slices.IndexFunc(w.sheet.Links, func(f quality.Figures) bool { return f.Link == quality.Link{Hop: routetest.Hop(letter)} })]
}

// expect checks which links have a degradation that goes on.
func (w *world) expect(letters string) {
	w.t.Helper()
	var open []string
	for _, d := range w.state.Degradations {
		if d.Ended == 0 {
			open = append(open, routetest.Letters(d.Figures.Link.Hop))
		}
	}
	if slices.Sort(open); strings.Join(open, "") != letters {
		w.t.Fatalf("the degraded links are %v, want %q", open, letters)
	}
}

func (w *world) near(what string, got, want, within float32) {
	w.t.Helper()
	if !(got >= want-within && got <= want+within) {
		w.t.Errorf("%s is %v, want %v ± %v", what, got, want, within)
	}
}
