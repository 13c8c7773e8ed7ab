package shard

import (
	"fmt"
	"testing"
)

func TestWhenAPathWasFirstImportedOutlastsARestartAndManyImports(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	for i := range 3 * mostArrivals {
		f.apply(Entry{Now: second(300 + i)})
		f.load("vp", "A B x", fmt.Sprint("A B 198.18.0.", i))
	}
	f.restart()
	arrived := func(dest string) bool { return f.VP("vp").ArrivedSince(f.dest(dest), second(200)) }
	f.want([]any{arrived("x"), arrived("198.18.0.0"), arrived("198.18.0.40"), len(f.VP("vp").Arrivals)}, "[false true true 16]")
}
