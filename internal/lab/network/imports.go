package network

import (
	"runtime"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// Imported is what a cluster is told of one vantage point's paths.
type Imported struct {
	Packs [][]byte
	// Unrouted holds the destinations whose route it must discover.
	Unrouted []route.Addr
}

// Imports returns every vantage point's paths, with routes dated at a time.
func (n *Network) Imports(measured route.Time) []Imported {
	// Some vantage points go through the destinations abreast, so that the far end of each path is fetched from memory once.
	const mostAbreast, stride = 25, 64
	all := make([]Imported, len(n.VPs))
	workers := runtime.GOMAXPROCS(0)
	teams := min(len(all), (len(all)+mostAbreast*workers-1)/(mostAbreast*workers)*workers)
	cores.Each(teams, func(team int) {
		first := len(all) * team / teams
		own, buf := all[first:len(all)*(team+1)/teams], make([]route.Addr, route.MaxHops)
		encoders := make([]*routepack.Encoder, len(own))
		for i := range own {
			encoders[i] = routepack.NewEncoder(n.VPs[first+i].Name, true)
		}
		for from := 0; from < len(n.Dests); from += stride {
			for i := range own {
				for dest := from; dest < min(from+stride, len(n.Dests)); dest++ {
					switch r, exists := n.Import(first+i, dest, buf); {
					case !exists:
					case n.Scenario.Start.Routes == scenario.RoutesNone || len(r.Hops) == 0:
						own[i].Unrouted = append(own[i].Unrouted, n.Dests[dest])
					default:
						encoders[i].Add(n.Dests[dest], r, measured)
					}
				}
			}
		}
		for i := range own {
			own[i].Packs = encoders[i].Packs()
		}
	})
	return all
}
