// Read-order checks one popular path's reads for linearizability in two ways, and prints what each costs:
// by giving Porcupine every read, and through package promise, which keeps two reads of each value.
//
//	go run ./journal/read-order
package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/anishathalye/porcupine"

	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/route"
)

func main() {
	for _, n := range []int{10_000, 100_000} {
		for _, stall := range []time.Duration{0, time.Second} {
			reads := history(n, stall)
			fmt.Printf("%d reads, a stall of %v: all %s; thinned %s\n", n, stall, cost(all, reads), cost(thinned, reads))
		}
	}
}

// history is 250 reads a second of a value that rises every 10 s. Those that meet the stall, as in an
// election, are all answered at its end.
func history(n int, stall time.Duration) []promise.Read {
	rng, reads := rand.New(rand.NewPCG(1, 1)), make([]promise.Read, n)
	stalled := promise.Wall(0).Add(19500 * time.Millisecond)
	for i := range reads {
		from := promise.Wall(0).Add(time.Duration(i) * 4 * time.Millisecond)
		served := from
		if from >= stalled && from < stalled.Add(stall) {
			served = stalled.Add(stall)
		}
		served = served.Add(time.Duration(rng.IntN(5000)) * time.Microsecond)
		value := route.Time(served.Sub(0) / (10 * time.Second))
		reads[i] = promise.Read{Span: promise.Span{From: from, To: served.Add(time.Millisecond)}, Checked: value}
	}
	// One read is stale, so the checker has to rule out every order.
	reads[n-1].Checked = 0
	return reads
}

func all(reads []promise.Read) string {
	var ops []porcupine.Operation
	for _, r := range reads {
		ops = append(ops, porcupine.Operation{Output: r.Checked, Call: int64(r.From), Return: int64(r.To)})
	}
	return string(porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return route.Time(0) },
		Step: func(state, _, output any) (bool, any) { return output.(route.Time) >= state.(route.Time), output },
	}, ops, 10*time.Second))
}

func thinned(reads []promise.Read) string {
	w, dest := promise.NewWitness(func(route.Addr) bool { return true }), route.Addr{1}
	for _, r := range reads {
		w.Read(dest, r)
	}
	if w.Judge("vp", map[route.Addr]*promise.Final{dest: {Checked: 1 << 40}}, nil, nil).Disordered.Count > 0 {
		return string(porcupine.Illegal)
	}
	return string(porcupine.Ok)
}

func cost(check func([]promise.Read) string, reads []promise.Read) string {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	verdict := check(reads)
	took := time.Since(began)
	runtime.ReadMemStats(&after)
	return fmt.Sprintf("%s in %v, %d MB allocated", verdict, took.Round(time.Millisecond), (after.TotalAlloc-before.TotalAlloc)>>20)
}
