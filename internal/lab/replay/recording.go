// Package replay records what an eval run's shards stored, and plays that to the model without the simulator.
// The model's answers are judged against the recorded truth, beside those that the planner gave.
package replay

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Recording is one run. Vantage points, destinations and hops are known by their index. No other build need read it.
type Recording struct {
	Name string
	Seed uint64
	// Zero is the cluster's time when the scenario's clock starts.
	Zero        route.Time
	Shards      int
	VPs         []route.VP
	Dests, Hops []route.Addr
	Prefixes    []network.Prefix
	// Imports has each vantage point's routes from before the run, and Results all that was stored of it since, in that order.
	Imports   []network.Imported
	Results   [][]Result
	Elections []Election

	// The rest is for the judge alone.
	Occurrences []Occurrence
	// Noise holds the paths with a stale import or a background change, which no score counts.
	Noise network.Paths
	// Looks are the moments at which the Samples were looked at.
	Looks    []time.Duration
	Samples  []Sample
	Censuses []Census
}

// Result is a probe.Result, or an imported route.
type Result struct {
	// Stored is the second by which its shard had it, and At is in milliseconds.
	Stored, At      int32
	Dest, Hop       uint32
	TTL, Unanswered uint8
	Manner          probe.Manner
	Trace           *Trace
}

// Route is a route.Route.
type Route struct {
	Hops []uint32
	Stop route.Stop
	Code uint8
}

// Trace is a route.Trace.
type Trace struct {
	Route
	Carried, Missed probe.TTLSet
	// Others holds pairs of a TTL and a further hop that answered it.
	Others          [][2]uint32
	Mixed, Imported bool
}

// Election gives some shards new leaders, and perhaps the catalog.
type Election struct {
	At      time.Duration
	Shards  []int
	Catalog bool
}

// Occurrence is a true event.
type Occurrence struct {
	ID, Kind, What     string
	Repeat             int
	At, Undo, Converge time.Duration
	Affected           network.Paths
}

// Sample is a path whose route is judged.
type Sample struct {
	VP, Dest int
	// Random says that it was drawn from all paths, and not from an event's.
	Random bool
	// States has an item for each look at which anything differed from the look before.
	States []State
}

// State is where a path truly was, and where the planner took it to be.
type State struct {
	From           time.Duration
	Truth, Planner Route
	// Crossable holds the hops that a balancer could have picked in place of the true ones.
	Crossable []uint32
}

// Census says of every path whether it was off its first route, at the moment when an occurrence is scored.
type Census struct {
	At         time.Duration
	Occurrence int
	// Moved was looked for among the paths that any occurrence affects or the planner reported.
	Moved network.Paths
	// Reported has the paths of each of the planner's events.
	Reported []network.Paths
}

func (rec *Recording) addrs(hops []uint32) []route.Addr {
	addrs := make([]route.Addr, len(hops))
	for i, hop := range hops {
		addrs[i] = rec.Hops[hop]
	}
	return addrs
}

func (rec *Recording) route(r Route) route.Route {
	return route.Route{Hops: rec.addrs(r.Hops), Stop: r.Stop, Code: r.Code}
}

// Save writes the recording to a file.
func (rec *Recording) Save(name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	packed, err := zstd.NewWriter(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(gob.NewEncoder(packed).Encode(rec), packed.Close(), file.Close())
}

// Load reverses Save.
func Load(name string) (*Recording, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer packed.Close()
	rec := &Recording{}
	if err := gob.NewDecoder(packed).Decode(rec); err != nil {
		return nil, fmt.Errorf("%s is not a recording of this build: %w", name, err)
	}
	return rec, nil
}
