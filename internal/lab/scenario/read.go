package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// MaxEvents is the most events that a scenario may list.
const MaxEvents = 1000

// Further limits of the simulator.
const (
	maxFileBytes   = 1 << 20
	minRouters     = 50
	maxRouters     = 2_000_000
	maxVPs         = 20_000
	maxDests       = 5_000_000
	maxOccurrences = 10_000
)

// Load reads a scenario file. A scenario without a name takes the file's.
func Load(path string) (Scenario, error) {
	f, err := os.Open(path)
	if err != nil {
		return Scenario{}, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err != nil {
		return Scenario{}, err
	}
	s, err := Parse(data, path)
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads the text of a scenario as if it were in the file at path.
func Parse(data []byte, path string) (Scenario, error) {
	p := parser{Scenario: Default(), dir: filepath.Dir(path)}
	p.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	root, err := document(data)
	if err != nil {
		return Scenario{}, err
	}
	if err := p.top().read(root); err != nil {
		return Scenario{}, placed(root, "", err)
	}
	if keyOf(root, "events") == root {
		return Scenario{}, errorAt(root, "events must be given; write `events: []` for none")
	}
	for _, check := range p.checks {
		if err := check(); err != nil {
			return Scenario{}, err
		}
	}
	return p.Scenario, nil
}

func document(data []byte) (*yaml.Node, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("a scenario may have at most %d bytes", maxFileBytes)
	}
	var doc, next yaml.Node
	dec := yaml.NewDecoder(bytes.NewReader(data))
	if err := dec.Decode(&doc); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty; it needs `events` at least")
	} else if err != nil {
		return nil, err
	}
	if err := dec.Decode(&next); err == nil && !isNull(next.Content[0]) {
		return nil, errorAt(next.Content[0], "a file holds one scenario, and a second begins here")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return doc.Content[0], nil
}

type parser struct {
	Scenario
	dir string
	// checks compare keys with each other, so they wait until all are read.
	checks      []func() error
	occurrences int
}

func (p *parser) top() keys {
	return keys{
		"name":         text(&p.Name),
		"seed":         scalar(&p.Seed, ParseSeed),
		"duration":     span(&p.Duration, time.Millisecond),
		"budget":       whole(&p.Budget, 1, 1_000_000),
		"network":      p.network,
		"degradations": list(p.degradation),
		"start": keys{
			"routes": oneOf(&p.Start.Routes, RoutesKnown, RoutesNone),
			"stale":  share(&p.Start.Stale),
			"warmup": span(&p.Start.Warmup, 0),
		}.read,
		"events":  list(p.event),
		"cluster": keys{"servers": whole(&p.Cluster.Servers, 1, 99)}.read,
		"faults":  list(p.fault),
		"queries": keys{
			"rate": number(&p.Queries.Rate, 1e6),
			"skew": number(&p.Queries.Skew, 100),
			"mix":  p.mix,
		}.read,
	}
}

func (p *parser) path(name string) (string, error) {
	if name == "" || filepath.IsAbs(name) {
		return name, nil
	}
	return filepath.Join(p.dir, name), nil
}

func (p *parser) network(n *yaml.Node) error {
	net := &p.Network
	err := keys{
		"routers":        whole(&net.Routers, minRouters, maxRouters),
		"vantage_points": whole(&net.VantagePoints, 1, maxVPs),
		"destinations":   whole(&net.Destinations, 1, maxDests),
		"placement":      oneOf(&net.Placement, Provider, Internet),
		"as_graph":       scalar(&net.ASGraph, p.path),
		"recorded": list(func(n *yaml.Node) error {
			net.Recorded = append(net.Recorded, "")
			return scalar(&net.Recorded[len(net.Recorded)-1], p.path)(n)
		}),
		"recorded_at":   moment(&net.RecordedAt),
		"ipv6":          share(&net.IPv6),
		"split_origins": share(&net.SplitOrigins),
		"feeds":         oneOf(&net.Feeds, NoFeeds, OwnFeeds, HomeFeeds),
		"noise":         p.noise,
	}.read(n)
	switch {
	case err != nil:
		return err
	case len(net.Recorded) > 0 && net.ASGraph != "":
		return errorAt(keyOf(n, "as_graph"), "as_graph cannot be used with recorded traces")
	case len(net.Recorded) > 0 && net.Feeds != NoFeeds:
		return errorAt(keyOf(n, "feeds"), "feeds cannot be used with recorded traces, which have no routers")
	case len(net.Recorded) == 0 && !net.RecordedAt.IsZero():
		return errorAt(keyOf(n, "recorded_at"), "recorded_at needs files under recorded")
	}
	return nil
}

func (p *parser) noise(n *yaml.Node) error {
	noise := &p.Network.Noise
	if n.Kind == yaml.ScalarNode && n.Value == "none" {
		*noise = Noise{}
		return nil
	}
	err := keys{
		"silent_routers":       share(&noise.SilentRouters),
		"silent_destinations":  share(&noise.SilentDestinations),
		"rate_limited_routers": share(&noise.RateLimitedRouters),
		"icmp_rate":            whole(&noise.ICMPRate, 0, 1_000_000_000),
		"loss":                 share(&noise.Loss),
		"per_flow_balancers":   share(&noise.PerFlowBalancers),
		"per_packet_balancers": share(&noise.PerPacketBalancers),
		"source_routed":        share(&noise.SourceRouted),
		"hidden_tunnels":       share(&noise.HiddenTunnels),
		"churn":                number(&noise.Churn, 1000),
	}.read(n)
	if err != nil && n.Kind != yaml.MappingNode {
		return fmt.Errorf("%w, or none", err)
	}
	return err
}

// mix replaces the whole default, so that a kind left out is not asked.
func (p *parser) mix(n *yaml.Node) error {
	m := &p.Queries.Mix
	*m = Mix{}
	weights := map[string]*float64{
		"route": &m.Route, "history": &m.History, "event": &m.Event, "event_paths": &m.EventPaths, "through_hop": &m.ThroughHop,
	}
	k := keys{}
	for name, w := range weights {
		k[name] = number(w, 1e6)
	}
	if err := k.read(n); err != nil {
		return err
	}
	sum := m.Route + m.History + m.Event + m.EventPaths + m.ThroughHop
	if sum == 0 {
		return errors.New("some kind of query needs a weight above 0")
	}
	for _, w := range weights {
		// Weights that are shares already stay exactly as written.
		if math.Abs(sum-1) > 1e-9 {
			*w /= sum
		}
	}
	return nil
}

func (p *parser) event(n *yaml.Node) error {
	e, i := DefaultEvent(), len(p.Events)
	if i > 0 {
		e.ID = fmt.Sprintf("event-%d", i+1)
	}
	err := keys{
		"id":         text(&e.ID),
		"at":         span(&e.At, 0),
		"kind":       oneOf(&e.Kind, LinkDown, LinkUp, RouterDown, Depeer, NewPeering, Reweight, PrefixShift, Blackhole, Recorded),
		"size":       whole(&e.Size, 1, maxVPs*maxDests),
		"spread":     oneOf(&e.Spread, AnySpread, Wide, Narrow),
		"near":       text(&e.Near),
		"converge":   span(&e.Converge, 0),
		"undo_after": span(&e.UndoAfter, time.Millisecond),
		"repeat":     whole(&e.Repeat, 1, maxOccurrences),
		"every":      span(&e.Every, 0),
		"share":      share(&e.Share),
		"by":         oneOf(&e.By, ByOrigin, ByPrefix),
		"to":         moment(&e.To),
	}.read(n)
	p.Events = append(p.Events, e)
	p.check(n, func() (string, string) { return p.eventMistake(e, p.Events[:i]) })
	if p.occurrences += e.Repeat; i == MaxEvents || p.occurrences > maxOccurrences {
		return fmt.Errorf("a scenario may have %d events, and %d with their repeats", MaxEvents, maxOccurrences)
	}
	return err
}

// check arranges for mistake to be asked at the end. It names the key of n that is wrong, and why.
func (p *parser) check(n *yaml.Node, mistake func() (key, why string)) {
	p.checks = append(p.checks, func() error {
		if key, why := mistake(); key != "" {
			return errorAt(keyOf(n, key), "%s: %s", key, why)
		}
		return nil
	})
}

func (p *parser) eventMistake(e Event, earlier []Event) (key, why string) {
	find := func(id string) int { return slices.IndexFunc(earlier, func(o Event) bool { return o.ID == id }) }
	recorded := len(p.Network.Recorded) > 0
	switch {
	case e.ID == "" || find(e.ID) >= 0:
		return "id", fmt.Sprintf("%q is empty or names an earlier event", e.ID)
	case e.At >= p.Duration:
		return "at", fmt.Sprintf("%s is not before the scenario's end at %s", e.At, p.Duration)
	case e.Near != "" && (find(e.Near) < 0 || earlier[find(e.Near)].At > e.At):
		return "near", fmt.Sprintf("no earlier event has the id %q", e.Near)
	case e.Repeat > 1 && e.UndoAfter == Never:
		return "repeat", "an event that repeats needs undo_after"
	case e.Repeat > 1 && e.Every <= e.UndoAfter:
		return "every", fmt.Sprintf("%s must be longer than undo_after, %s", e.Every, e.UndoAfter)
	case e.Share == 0 && (e.Kind == PrefixShift || e.Kind == Blackhole):
		return "share", "an event must hit more than 0 of the destinations"
	case recorded != (e.Kind == Recorded):
		return "kind", "a recorded network has events of kind recorded, and no other network does"
	case recorded == e.To.IsZero():
		return "to", "an event of kind recorded needs it, and no other takes it"
	}
	return "", ""
}

func (p *parser) fault(n *yaml.Node) error {
	f := Fault{At: 30 * time.Second, Kind: Kill, Target: Target{Kind: Leader}, For: Never, By: -30 * time.Second}
	err := keys{
		"at":     span(&f.At, 0),
		"kind":   oneOf(&f.Kind, Kill, Pause, Partition, OneWay, CutLink, Wipe, Rollback, FullDisk, ClockJump, SlowLink, BulkImport, Duplicate),
		"target": scalar(&f.Target, parseTarget),
		"for":    span(&f.For, 0),
		"by":     scalar(&f.By, time.ParseDuration),
	}.read(n)
	p.Faults = append(p.Faults, f)
	p.check(n, func() (string, string) { return p.faultMistake(f) })
	return err
}

func (p *parser) faultMistake(f Fault) (key, why string) {
	switch t := f.Target; {
	case f.At >= p.Duration:
		return "at", fmt.Sprintf("%s is not before the scenario's end at %s", f.At, p.Duration)
	case t.Kind == Server && t.N >= p.Cluster.Servers:
		return "target", fmt.Sprintf("the servers are numbered 0 to %d", p.Cluster.Servers-1)
	case t.Kind == Prober && t.N >= p.Network.VantagePoints:
		return "target", fmt.Sprintf("the probers are numbered 0 to %d", p.Network.VantagePoints-1)
	case f.Kind == Duplicate && !t.HitsProbers():
		return "target", "only a prober can be duplicated"
	case f.Kind == BulkImport && t.HitsProbers():
		return "target", "only a server takes imports"
	case f.Kind == BulkImport && p.Start.Routes != RoutesKnown:
		return "kind", "bulk_import sends copies of the known routes, so it needs `routes: known`"
	case f.Kind == CutLink && (p.Cluster.Servers < 2 || t.Kind == AllServers || t.Kind == Majority && p.Cluster.Servers < 3):
		return "target", "cut_link needs a server that is not among its targets"
	}
	return "", ""
}
