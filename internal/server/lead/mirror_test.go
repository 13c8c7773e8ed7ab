package lead

import (
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

func overTheWire[T any](tb testing.TB, v *T) (_ *T, bytes int) {
	data, err := codec.Marshal(v)
	got := new(T)
	if err != nil || codec.Unmarshal(data, got) != nil {
		tb.Fatalf("%+v cannot be sent: %v", v, err)
	}
	return got, len(data)
}

// chatter is some shards that each have samples to tell at every exchange, and now and then a sighting.
type chatter struct {
	now     route.Time
	pool    *Pool
	heard   []pool.Cursor
	mirrors []Mirror
	number  uint64
	// bytes counts all that the pool has answered.
	bytes int
}

func newChatter(servers, shards int) *chatter {
	c := &chatter{now: route.TimeOf(time.Unix(1_700_000_000, 0)), heard: make([]pool.Cursor, shards), mirrors: make([]Mirror, servers)}
	c.elect()
	return c
}

func (c *chatter) elect() { c.pool = NewPool(nil, len(c.heard), catalog.New(), c.now) }

func (c *chatter) report(shard int) *Report {
	hop := func(n byte) route.Addr { return route.Addr{0x20, 1, byte(shard), byte(c.number), n} }
	r := &pool.Report{Shard: shard, Planner: 1, Number: c.number, Heard: c.heard[shard], Vantages: 25, Paths: 25 * 250_000, Budget: 25 * 300}
	for i := range byte(20) {
		r.Bulletin.Samples = append(r.Bulletin.Samples, pool.Sample{Dest: hop(i), At: c.now})
	}
	if (int(c.number)+shard)%8 == 0 {
		old, next := route.Route{Hops: []route.Addr{hop(1), hop(2), hop(4)}}, route.Route{Hops: []route.Addr{hop(1), hop(3), hop(4)}}
		r.Sightings = []pool.Sighting{{Again: true, Change: cause.Change{Sighting: event.Sighting{VP: "ams", Dest: hop(9), At: c.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}}}
	}
	return &Report{Own: r}
}

// round has every shard exchange once, and returns their news. The answer to one of them may be lost.
func (c *chatter) round(tb testing.TB, mirrored bool, lost int) (all []*pool.News) {
	c.number, c.now = c.number+1, c.now.Add(ExchangeEvery)
	for shard := range c.heard {
		call := func(r *Report) *News {
			r, _ = overTheWire(tb, r)
			news, bytes := overTheWire(tb, c.pool.Exchange(c.now, r))
			if c.bytes += bytes; shard == lost {
				return nil
			}
			return news
		}
		var news *News
		if mirrored {
			news = c.mirrors[shard%len(c.mirrors)].Exchange(time.Duration(c.number)*ExchangeEvery, c.report(shard), call)
		} else {
			news = call(c.report(shard))
		}
		if news != nil {
			c.heard[shard], all = news.Own.Cursor, append(all, news.Own)
		}
	}
	c.pool.Decide(c.now)
	return all
}

func TestAServerIsSentEachBulletinAndRollCallOnce(t *testing.T) {
	const servers, shards = 3, 36
	plain, mirrored, calls := newChatter(servers, shards), newChatter(servers, shards), 0
	for i := range 30 {
		if i == 15 { // whose bulletins and calls are numbered afresh
			plain.elect()
			mirrored.elect()
		}
		want, got := plain.round(t, false, i), mirrored.round(t, true, i)
		if calls += len(want[0].Calls); !reflect.DeepEqual(got, want) {
			t.Fatalf("in round %d the shards hear other news", i)
		}
	}
	if calls == 0 || 5*mirrored.bytes > plain.bytes {
		t.Errorf("with %d roll calls the pool sent %d bytes, and %d without mirrors", calls, mirrored.bytes, plain.bytes)
	}
}

// BenchmarkExchanges is one exchange by every shard, of which there are five a second.
func BenchmarkExchanges(b *testing.B) {
	for _, c := range []struct {
		name            string
		servers, shards int
		mirrored        bool
	}{{"16", 3, 16, false}, {"16 mirrored", 3, 16, true}, {"160", 12, 160, false}, {"160 mirrored", 12, 160, true}} {
		b.Run(c.name, func(b *testing.B) {
			chatter := newChatter(c.servers, c.shards)
			for range 20 {
				chatter.round(b, c.mirrored, -1)
			}
			for chatter.bytes = 0; b.Loop(); {
				chatter.round(b, c.mirrored, -1)
			}
			b.ReportMetric(float64(chatter.bytes)/float64(b.N)/1e6, "MB/op")
		})
	}
}
