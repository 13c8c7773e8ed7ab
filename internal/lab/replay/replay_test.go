package replay

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/store/shard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func tiny() *network.Network {
	return must(network.Build(must(scenario.Parse([]byte(`
duration: 70s
budget: 40
network: {routers: 1000, vantage_points: 6, destinations: 200}
events:
  - {id: link, at: 5s, kind: link_down, size: 300, converge: 2s, undo_after: 35s}
  - {id: hole, at: 15s, kind: blackhole, size: 100, undo_after: 30s}
`), "tiny.yaml"))))
}

func TestARecordedRunIsReplayedInAnyOrder(t *testing.T) {
	t.Parallel()
	name := filepath.Join(t.TempDir(), "tiny.rec")
	if err := must(Record(t.Context(), tiny())).Save(name); err != nil {
		t.Fatal(err)
	}
	rec := must(Load(name))
	scores := must(Judge(t.Context(), rec, lookEvery, io.Discard))
	for situation, most := range map[string]float64{single: 0.3, undone: 0.05, untouched: 0.01} {
		if x := scores.Situations[situation]; x.Looks < 100 || share(x.Model, x.Looks) > most {
			t.Errorf("%s: the model had %d of %d routes wrong", situation, x.Model, x.Looks)
		}
	}
	p := must(newPlayer(rec))
	for now := time.Duration(0); now <= 70*time.Second; now += time.Second {
		p.advance(now)
		p.cluster.Settle(rec.Zero.Add(now))
		if seed := uint64(now / time.Second); seed%7 == 0 && !p.agreesShuffled(rand.New(rand.NewPCG(seed, 0)), 1+int(seed%5), now) {
			t.Errorf("at %v the order of the facts mattered", now)
		}
	}
}

// peeker asks all that a recorder does, and disturbs nothing.
type peeker struct{ net *network.Network }

func (peeker) Stored([]shard.Finding) {}

func (p peeker) Second(run *eval.Run, now time.Duration) error {
	for vp := 0; vp < len(p.net.VPs) && now%lookEvery == 0; vp++ {
		for dest := range p.net.Dests {
			run.Believed(vp, dest)
			run.Reporting(vp, dest)
		}
	}
	return nil
}

func TestListeningChangesNoScore(t *testing.T) {
	t.Parallel()
	net := tiny()
	plain := must(eval.Play(t.Context(), net, eval.Config{Shards: 2, Progress: io.Discard})).Result
	heard := must(eval.Play(t.Context(), net, eval.Config{Shards: 2, Progress: io.Discard, Listener: peeker{net}})).Result
	if len(plain.Events) == 0 || !reflect.DeepEqual(plain.Events, heard.Events) || plain.Probes != heard.Probes {
		t.Errorf("a listener changed the scores from %+v to %+v", plain.Events, heard.Events)
	}
}
