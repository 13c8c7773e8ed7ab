// Hot-shard runs a scenario's first event through two designs of the hop index, and prints how the work falls on the shards.
//
//	go run ./journal/hot-shard SCENARIO
package main

import (
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

const shards = shard.DefaultCount

type index interface {
	find(part int, hops []route.Addr) (entries int)
	updates(part int, changes []change) (apply func() (writes int))
	count(hop route.Addr) int
	touched(change) (shards int)
}

type change struct {
	vp, dest  int
	old, next route.Route
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: hot-shard SCENARIO")
	}
	s, err := scenario.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	net, err := network.Build(s)
	if err != nil {
		log.Fatal(err)
	}
	net.Warm()
	changes, left := changesOf(net)
	hops := slices.SortedFunc(maps.Keys(left), route.Addr.Compare)
	slices.SortStableFunc(hops, func(a, b route.Addr) int { return left[b] - left[a] })
	core := slices.DeleteFunc(slices.Clone(hops), func(hop route.Addr) bool { return left[hop] < len(changes)/10 })
	fmt.Printf("%s: %d changes left %d hops; %d of those by a tenth of them or more\n", net.Occurrences[0].What, len(changes), len(hops), len(core))

	run("by vantage point", func() index { return buildByVP(net) }, changes, core, hops)
	run("by hop", func() index { return buildByHop(net) }, changes, core, hops)
}

// changesOf returns the first event's changes in random order, and how many of them left each hop.
func changesOf(net *network.Network) (changes []change, left map[route.Addr]int) {
	o, left := net.Occurrences[0], map[route.Addr]int{}
	for vp, paths := range o.Affected {
		for _, dest := range paths.ToArray() {
			c := change{vp: vp, dest: int(dest), next: net.After(o, vp, int(dest)).Route}
			c.old, _ = net.Import(vp, c.dest, nil)
			for _, z := range route.Diff(c.old, c.next) {
				for _, hop := range routers(z.Old, net.Dests[dest]) {
					left[hop]++
				}
			}
			changes = append(changes, c)
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	return changes, left
}

func run(name string, build func() index, changes []change, core, hops []route.Addr) {
	before := heap()
	x := build()
	fmt.Printf("\n%s: %d MiB; %d paths cross %v\n", name, (heap()-before)>>20, x.count(hops[0]), hops[0])
	measure("find the paths of the main hops", func(part int) func() int { return func() int { return x.find(part, core) } })
	measure("find the paths of every hop left", func(part int) func() int { return func() int { return x.find(part, hops) } })
	measure("store the changes", func(part int) func() int { return x.updates(part, changes) })
	touched := 0
	for _, c := range changes {
		touched += x.touched(c)
	}
	fmt.Printf("  a change writes to %.2f shards; afterwards %d paths cross %v\n", float64(touched)/float64(len(changes)), x.count(hops[0]), hops[0])
}

// measure runs the shards' work one after another, so that each is timed alone.
func measure(step string, prepare func(part int) (work func() int)) {
	var total, most int
	var spent, longest time.Duration
	for part := range shards {
		work := prepare(part)
		began := time.Now()
		n := work()
		took := time.Since(began)
		total, most, spent, longest = total+n, max(most, n), spent+took, max(longest, took)
	}
	fmt.Printf("  %s: %d entries, busiest shard %.2f times the mean; %v in all, %v at the slowest\n",
		step, total, float64(most*shards)/float64(total), spent.Round(time.Millisecond), longest.Round(time.Millisecond))
}

func parallel(work func(part int)) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for part := range shards {
		g.Go(func() error { work(part); return nil })
	}
	_ = g.Wait() // nothing fails
}

func heap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
