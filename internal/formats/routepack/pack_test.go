package routepack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/blob"
)

func readAll(file []byte) ([]route.Record, error) {
	var records []route.Record
	for r := bytes.NewReader(file); ; {
		data, err := Next(r)
		if errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, err
		}
		pack, err := Decode(data)
		if err != nil {
			return nil, err
		}
		for _, p := range pack.Paths {
			records = append(records, pack.Record(p))
		}
	}
}

func same(a, b route.Record) bool {
	return a.VP == b.VP && a.Dest == b.Dest && a.OwnFlow == b.OwnFlow && a.Trace.At == b.Trace.At && a.Trace.Route.Equal(b.Trace.Route)
}

func TestRoutesRoundTrip(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		ownFlow := rapid.Bool().Draw(t, "own flow")
		e := NewEncoder("vp", ownFlow)
		var want []route.Record
		for _, dest := range rapid.SliceOf(rapid.SampledFrom(routetest.Dests)).Draw(t, "dests") {
			trace := route.Trace{Route: routetest.Draw(t, dest), At: route.Time(rapid.Int64().Draw(t, "at"))}
			e.Add(dest, trace.Route, trace.At)
			want = append(want, route.Record{VP: "vp", Dest: dest, Trace: trace, OwnFlow: ownFlow})
		}
		if got, err := readAll(slices.Concat(e.Packs()...)); err != nil || !slices.EqualFunc(got, want, same) {
			t.Fatalf("got %v, %v", got, err)
		}
	})
}

func TestSlicesHoldThePacksRoutes(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		e := NewEncoder("vp", rapid.Bool().Draw(t, "own flow"))
		for i, dest := range rapid.SliceOfN(rapid.SampledFrom(routetest.Dests), 1, 20).Draw(t, "dests") {
			e.Add(dest, routetest.Draw(t, dest), route.Time(i))
		}
		whole := e.Packs()[0]
		pack, err := Decode(whole)
		if err != nil {
			t.Fatal(err)
		}
		var sliced []byte
		for paths := range slices.Chunk(pack.Paths, rapid.IntRange(1, 5).Draw(t, "paths in a slice")) {
			sliced = append(sliced, pack.Only(paths).Encode()...)
		}
		want, _ := readAll(whole)
		if got, err := readAll(sliced); err != nil || !slices.EqualFunc(got, want, same) {
			t.Fatalf("got %v, want %v: %v", got, want, err)
		}
	})
}

func TestIncompressibleRoutesAreCutToSize(t *testing.T) {
	const routes = 20_000
	random := rand.NewChaCha8([32]byte{})
	e, hops := NewEncoder("vp", true), make([]route.Addr, 16)
	for range routes {
		for i := range hops {
			_, _ = random.Read(hops[i][:])
		}
		e.Add(hops[15], route.Route{Hops: hops, Stop: route.Reached}, route.Time(random.Uint64()>>20))
	}
	packs := e.Packs()
	if got, err := readAll(slices.Concat(packs...)); len(packs) < 2 || len(got) != routes || err != nil {
		t.Fatalf("%d packs gave %d routes: %v", len(packs), len(got), err)
	}
}

func sample(r route.Route) []byte {
	e := NewEncoder("vp", true)
	e.Add(routetest.Addr("x"), r, 1)
	return e.Packs()[0]
}

func TestBadPacksAreNamed(t *testing.T) {
	good := sample(routetest.Ending("A * C x", route.Reached))
	edit := func(at int, b byte) []byte {
		data := slices.Clone(good)
		data[at] ^= b
		return data
	}
	for want, file := range map[string][]byte{
		"not a route pack": edit(0, 1),
		"version 3":        edit(len(Magic), 2),
		"the limit is":     edit(lengthAt, 1),
		"damaged":          edit(headerSize+1, 1),
		"unexpected EOF":   good[:headerSize],
		"over 64 hops":     sample(routetest.Ending(strings.Repeat("A ", 300), route.Gap)),
		"impossible":       sample(routetest.Ending("A", 99)),
	} {
		if _, err := readAll(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// The checksums would stop nearly every input at the door, so this fuzzes the columns inside them.
func FuzzColumns(f *testing.F) {
	f.Add(byte(1), byte(1), []byte{0}, []byte{4, 192, 0, 2, 1}, []byte{4, 192, 0, 2, 9}, []byte{2}, []byte{3}, []byte{2})
	f.Fuzz(func(t *testing.T, nodes, paths byte, parents, hops, dests, leaves, endings, times []byte) {
		body := blob.Writer(binary.AppendUvarint(binary.AppendUvarint([]byte{0, 0}, uint64(nodes)), uint64(paths)))
		for _, column := range [][]byte{parents, hops, dests, leaves, endings, times} {
			body.Compressed(column)
		}
		in := blob.NewReader(body)
		pack, err := decodeBody(&in)
		if err != nil || pack.check() != nil {
			return
		}
		for _, p := range pack.Paths {
			if hops := pack.Record(p).Trace.Route.Hops; len(hops) > route.MaxHops || len(route.Trim(hops)) != len(hops) {
				t.Fatalf("accepted %v", hops)
			}
		}
	})
}
