package shard

import (
	"strings"
	"testing"
)

func TestATraceThatStraddledTheUndoIsNotFrozenAsTheNewRoute(t *testing.T) {
	for story, want := range map[string]string{
		"A E x":            "A E C x",
		"A E x, A B C x":   "A E C x",
		"A E x, A E x":     "A E x",
		"A F C x, A B C x": "A F C x",
	} {
		f, e := failB(t)
		f.trace("A E C x", 12)
		for i, hops := range strings.Split(story, ", ") {
			f.trace(hops, 50+i)
		}
		f.undo(1, 1, 60)
		got, _, _ := strings.Cut(f.served(e), ";")
		f.want(got, "changed: A B C x > "+want)
	}
}
