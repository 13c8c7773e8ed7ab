package model

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// filed is the pool's copy of one link's sums, in the order of their seconds and then their shards.
// Paths and origins are numbered as they come, so that going through the sums again takes no lookup.
type filed struct {
	sums    []filedSum
	paths   []filedPath
	numbers map[Traits]int32
	origins map[uint32]int32
}

type filedSum struct {
	second route.Time
	shard  int
	all    Count
	rows   []row
	moves  []*Move
}

type row struct {
	Count
	path  int32
	asked uint32
}

type filedPath struct {
	Traits
	origin int32
}

func (f *filed) number(t Traits) int32 {
	if f.numbers == nil {
		f.numbers, f.origins = map[Traits]int32{}, map[uint32]int32{}
	}
	n, known := f.numbers[t]
	if known {
		return n
	}
	if _, known := f.origins[t[origin]]; !known {
		f.origins[t[origin]] = int32(len(f.origins))
	}
	n = int32(len(f.paths))
	f.numbers[t], f.paths = n, append(f.paths, filedPath{t, f.origins[t[origin]]})
	return n
}

// put files a sum, and reports whether its rows or moves are news.
func (f *filed) put(shard int, sum Sum) (news bool) {
	s := filedSum{second: sum.Second, shard: shard, all: sum.All, moves: sum.Moves, rows: make([]row, len(sum.Rows))}
	for i, r := range sum.Rows {
		s.rows[i] = row{r.Count, f.number(r.Traits), r.Asked}
	}
	at, known := slices.BinarySearchFunc(f.sums, s, func(a, b filedSum) int { return cmp.Or(cmp.Compare(a.second, b.second), a.shard-b.shard) })
	if !known {
		f.sums = slices.Insert(f.sums, at, filedSum{})
	}
	news = !slices.Equal(f.sums[at].rows, s.rows) || slices.CompareFunc(f.sums[at].moves, s.moves, compareMoves) != 0
	if f.sums[at] = s; sum.empty() {
		f.sums = slices.Delete(f.sums, at, at+1)
	}
	return news
}

// drop removes some sums, with the paths that only they had, and reports whether there were any.
func (f *filed) drop(gone func(filedSum) bool) bool {
	if !slices.ContainsFunc(f.sums, gone) {
		return false
	}
	paths := f.paths
	*f = filed{sums: slices.DeleteFunc(f.sums, gone)}
	f.each(func(_ route.Time, r *row) { r.path = f.number(paths[r.path].Traits) })
	return true
}

func (f *filed) each(visit func(at route.Time, r *row)) {
	for i := range f.sums {
		for j := range f.sums[i].rows {
			visit(f.sums[i].second, &f.sums[i].rows[j])
		}
	}
}
