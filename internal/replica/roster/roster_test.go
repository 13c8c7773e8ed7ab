package roster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/seeded"
)

func spread(t tally, servers []ID) int {
	return t[slices.MaxFunc(servers, t.compare)] - t[slices.MinFunc(servers, t.compare)]
}

func TestPlacesStayEvenAndMoveLittle(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		shards, replicas := rapid.IntRange(1, 64).Draw(t, "shards"), rapid.SampledFrom([]int{0, 1, 3, 5}).Draw(t, "replicas")
		r, err := New(map[string]string{"0": ""}, shards, replicas)
		if err != nil {
			t.Fatal(err)
		}
		for _, number := range rapid.SliceOfN(rapid.IntRange(0, 12), 1, 30).Draw(t, "servers") {
			name, before := fmt.Sprint(number), r
			if !slices.Contains(r.Staying(), IDOf(name)) {
				r, err = r.Add(name, "")
			} else if len(r.Staying()) > 1 {
				r, err = r.Remove(name)
			}
			if err != nil {
				t.Fatal(err)
			}
			checkPlaces(t, before, r)
		}
	})
}

func checkPlaces(t *rapid.T, before, r *Roster) {
	servers, held, led, moved := r.Staying(), tally{}, tally{}, 0
	want := len(servers)
	if len(without(servers, r.Places[Catalog])) > 0 || len(r.Places[Catalog]) != want {
		t.Fatalf("the catalog is on %v, not on %v", r.Places[Catalog], servers)
	}
	if r.Replicas > 0 {
		want = min(want, r.Replicas)
	}
	for g, ids := range r.Places[1:] {
		if len(without(servers, ids)) != len(servers)-want || len(ids) != want {
			t.Fatalf("shard %d is on %v, not on %d of %v", g, ids, want, servers)
		}
		led[ids[0]]++
		moved += len(without(ids, before.Places[g+1]))
		for _, id := range ids {
			held[id]++
		}
	}
	if spread(held, servers) > 1 || spread(led, servers) > 1 {
		t.Fatalf("the servers hold %v and lead %v", held, led)
	}
	if share := slices.Max(slices.Collect(maps.Values(held))); moved > 2*share {
		t.Fatalf("%d replicas moved, and a server holds %d", moved, share)
	}
}
