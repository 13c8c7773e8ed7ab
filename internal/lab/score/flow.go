package score

import "math"

// flow is a network of arcs with limited room. Each arc is followed by its reverse.
type flow struct {
	arcs [][]int // by node
	to   []int
	room []float64
}

const source, sink = 0, 1

// trickle is the room below which an arc is full.
const trickle = 1e-9

func newFlow() *flow { return &flow{arcs: make([][]int, 2)} }

func (f *flow) node() int {
	f.arcs = append(f.arcs, nil)
	return len(f.arcs) - 1
}

func (f *flow) join(from, to int, room float64) {
	f.arcs[from], f.arcs[to] = append(f.arcs[from], len(f.to)), append(f.arcs[to], len(f.to)+1)
	f.to, f.room = append(f.to, to, from), append(f.room, room, 0)
}

// greatest fills the arcs by Dinic's method, and returns how much goes from source to sink.
func (f *flow) greatest() (sum float64) {
	for {
		level := make([]int, len(f.arcs))
		level[source] = 1
		for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
			for _, a := range f.arcs[queue[0]] {
				if to := f.to[a]; f.room[a] > trickle && level[to] == 0 {
					level[to], queue = level[queue[0]]+1, append(queue, to)
				}
			}
		}
		if level[sink] == 0 {
			return sum
		}
		next := make([]int, len(f.arcs))
		for pushed := 1.0; pushed > 0; sum += pushed {
			pushed = f.push(source, math.Inf(1), level, next)
		}
	}
}

// push sends up to so much along one way of rising levels. next is each node's first arc that may still lead on.
func (f *flow) push(at int, most float64, level, next []int) float64 {
	if at == sink {
		return most
	}
	for ; next[at] < len(f.arcs[at]); next[at]++ {
		if a := f.arcs[at][next[at]]; f.room[a] > trickle && level[f.to[a]] == level[at]+1 {
			if pushed := f.push(f.to[a], min(most, f.room[a]), level, next); pushed > 0 {
				f.room[a], f.room[a^1] = f.room[a]-pushed, f.room[a^1]+pushed
				return pushed
			}
		}
	}
	return 0
}
