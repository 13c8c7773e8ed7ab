//go:build ignore

// Compares ways to find events in a series of traces: go run journal/atlas-events/main.go FILE...
// It builds at commit 78dd322, whose grouping of sightings is gone.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/formats/analyze"
	"changewatch.dev/changewatch/internal/formats/traces"
	"changewatch.dev/changewatch/internal/route"
	event "changewatch.dev/changewatch/internal/store/catalog/format1"
)

type key struct {
	vp   route.VP
	dest route.Addr
}

func main() {
	var records []route.Record
	var reader traces.Reader
	for _, path := range os.Args[1:] {
		if err := reader.ReadFile(context.Background(), path, func(r route.Record) error {
			records = append(records, r)
			return nil
		}); err != nil {
			log.Fatal(err)
		}
	}
	slices.SortStableFunc(records, func(a, b route.Record) int { return cmp.Compare(a.Trace.At, b.Trace.At) })
	events, all := eventsOf(records), sightings(records)
	fmt.Println("lost hops:", len(events), "events")
	proven := slices.DeleteFunc(slices.Clone(all), func(s event.Sighting) bool { return !inEvent(s, events) })
	for _, grain := range []time.Duration{time.Millisecond, 30 * time.Minute} {
		fmt.Printf("book, clock grain %v: every change %s; proven changes only %s\n", grain, book(all, grain), book(proven, grain))
	}
	fmt.Print("events with each path's traces shuffled in time:")
	for seed := range uint64(10) {
		fmt.Print(" ", len(eventsOf(shuffled(records, seed))))
	}
	fmt.Println()
	plant(records, 40)
}

func eventsOf(records []route.Record) []analyze.Event {
	var r analyze.Recording
	for _, rec := range records {
		r.Add(rec)
	}
	return r.Report().Events
}

func sightings(records []route.Record) (out []event.Sighting) {
	known := map[key]route.Route{}
	for _, r := range records {
		old := known[key{r.VP, r.Dest}]
		zones := route.Diff(old, r.Trace.Route)
		next := route.Fill(old, r.Trace, zones).Route
		if len(zones) > 0 {
			out = append(out, event.Sighting{VP: r.VP, Dest: r.Dest, At: r.Trace.At, Old: old, New: next})
		}
		known[key{r.VP, r.Dest}] = next
	}
	return out
}

func inEvent(s event.Sighting, events []analyze.Event) bool {
	return slices.ContainsFunc(events, func(e analyze.Event) bool {
		age := s.At.Std().Sub(e.FirstSeen)
		hop, _ := route.ParseAddr(e.Left[0])
		return age >= 0 && age < 30*time.Minute && slices.Contains(e.VPs, s.VP) && s.Old.Crosses(hop) && !s.New.Crosses(hop)
	})
}

// book groups sightings as the cluster does. A coarse clock shows it a whole round as one instant.
func book(sightings []event.Sighting, grain time.Duration) string {
	b, sizes, now := event.NewBook(), map[event.ID]int{}, route.Time(0)
	for _, s := range sightings {
		if s.At.Sub(now) >= grain {
			now = s.At
		}
		for b.Due(now) {
			b.Tick(now)
		}
		s.At = now
		sizes[b.Absorb(now, event.Report{Sightings: []event.Sighting{s}}, func(route.Addr) route.ASN { return 0 })[0]]++
	}
	events, large := 0, 0
	for _, e := range slices.Backward(b.All()) {
		if e.Status == event.Merged {
			sizes[e.Into] += sizes[e.ID]
			continue
		}
		if events++; sizes[e.ID] >= 5 {
			large++
		}
	}
	return fmt.Sprintf("%d (%d of 5 paths or more)", events, large)
}

// shuffled keeps each path's routes and times but not their pairing, so whatever is found is chance.
func shuffled(records []route.Record, seed uint64) []route.Record {
	rng, out, seen := rand.New(rand.NewPCG(seed, 0)), slices.Clone(records), map[key][]int{}
	for i, r := range out {
		k := key{r.VP, r.Dest}
		seen[k] = append(seen[k], i)
		j := seen[k][rng.IntN(len(seen[k]))]
		out[i].Trace.At, out[j].Trace.At = out[j].Trace.At, out[i].Trace.At
	}
	return out
}

// plant renames one hop at one vantage point from a random moment on, in each of several trials.
// The hop is one that at least 8 paths showed in each of their last four traces.
func plant(records []route.Record, trials int) {
	rng, found, timely := rand.New(rand.NewPCG(1, 0)), 0, 0
	detour, _ := route.ParseAddr("192.0.2.1")
	for done := 0; done < trials; {
		cut := len(records)/4 + rng.IntN(len(records)/2)
		vp, hops := records[cut].VP, records[cut].Trace.Route.Hops
		if len(hops) < 2 {
			continue
		}
		hop, streak := hops[rng.IntN(len(hops)-1)], map[route.Addr]int{}
		for _, r := range records[:cut] {
			if r.VP == vp && r.Trace.Route.Crosses(hop) {
				streak[r.Dest]++
			} else if r.VP == vp {
				streak[r.Dest] = 0
			}
		}
		steady := 0
		for _, n := range streak {
			steady += min(n/4, 1)
		}
		if !hop.Answers() || steady < 8 {
			continue
		}
		done++
		edited := slices.Clone(records)
		for i := cut; i < len(edited); i++ {
			if t := &edited[i].Trace; edited[i].VP == vp {
				t.Route = t.Route.Clone()
				for j, h := range t.Route.Hops {
					if h == hop {
						t.Route.Hops[j] = detour
					}
				}
			}
		}
		best := time.Duration(-1)
		for _, e := range eventsOf(edited) {
			off := e.FirstSeen.Sub(records[cut].Trace.At.Std()).Abs()
			if slices.Contains(e.Left, hop.String()) && slices.Contains(e.Joined, detour.String()) && (best < 0 || off < best) {
				best = off
			}
		}
		if best >= 0 {
			found++
		}
		if best >= 0 && best <= 10*time.Minute {
			timely++
		}
	}
	fmt.Printf("planted events: %d of %d found, %d of them within 10 minutes\n", found, trials, timely)
}
