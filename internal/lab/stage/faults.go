package stage

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

// Blow is a fault with its targets picked.
type Blow struct {
	scenario.Fault
	// Servers and VPs number the targets. One of them is empty.
	Servers, VPs []int
	// Began is just after the fault took hold. Ended is just before it let go, and zero until then.
	Began, Ended time.Time
}

// Restarts reports whether the fault ends with its targets starting afresh.
func (b Blow) Restarts() bool {
	return slices.Contains([]scenario.FaultKind{scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.FullDisk}, b.Kind)
}

// Faults lists the scenario's faults that the stage can inflict: on servers that it did not start, only imports.
func (s *Stage) Faults() []scenario.Fault {
	return slices.DeleteFunc(slices.Clone(s.Net.Scenario.Faults), func(f scenario.Fault) bool {
		return len(s.ServerProcesses) == 0 && !f.Target.HitsProbers() && f.Kind != scenario.BulkImport
	})
}

// Play inflicts the faults on time, and calls tell as each begins and as it ends. It returns after the last.
func (s *Stage) Play(ctx context.Context, tell func(Blow)) error {
	g, ctx := errgroup.WithContext(ctx)
	for i, f := range s.Faults() {
		g.Go(func() error {
			if err := s.strike(ctx, i, f, tell); err != nil {
				return fmt.Errorf("the %s of %s at %v: %w", f.Kind, f.Target, f.At, err)
			}
			return nil
		})
	}
	return g.Wait()
}

func (s *Stage) strike(ctx context.Context, number int, f scenario.Fault, tell func(Blow)) error {
	if !Sleep(ctx, f.At-s.Clock()) {
		return nil
	}
	b := s.aim(ctx, number, f)
	end, targets, err := s.inflict(ctx, number, b)
	if err != nil {
		return err
	}
	b.Began = time.Now()
	s.Sayf("fault: %s %s", f.Kind, targets)
	tell(b)
	if f.For == scenario.Never || !Sleep(ctx, f.At+f.For-s.Clock()) {
		return nil
	}
	b.Ended = time.Now()
	if err := end(); err != nil {
		return err
	}
	s.Sayf("fault over: %s %s", f.Kind, targets)
	tell(b)
	return nil
}

// inflict begins a fault, and returns what ends it and the names of its targets.
func (s *Stage) inflict(ctx context.Context, number int, b Blow) (end func() error, named string, err error) {
	if b.Kind == scenario.BulkImport {
		end, err = s.importBulk(ctx, b.Servers)
		return end, b.Target.String(), err
	}
	var targets []*rig.Process
	for _, i := range b.Servers {
		targets = append(targets, s.ServerProcesses[i])
	}
	for _, i := range b.VPs {
		targets = append(targets, s.probers[i])
	}
	if b.Kind == scenario.CutLink {
		targets = append(targets, s.ServerProcesses[s.farEnd(ctx, b.Servers)])
	}
	if b.Kind == scenario.Duplicate {
		end, err = s.duplicate(number, b.VPs)
	} else {
		end, err = s.rig.Inflict(b.Fault, targets)
	}
	return end, names(targets), err
}

func names(processes []*rig.Process) string {
	const most = 5
	var list []string
	for _, p := range processes[:min(most, len(processes))] {
		list = append(list, p.Name)
	}
	if len(processes) > most {
		list = append(list, fmt.Sprintf("and %d more", len(processes)-most))
	}
	return strings.Join(list, ", ")
}

func (s *Stage) duplicate(number int, vps []int) (end func() error, err error) {
	var twins []*rig.Process
	for _, vp := range vps {
		p, err := s.startProber(vp, fmt.Sprintf("-twin%d", number))
		if err != nil {
			return nil, err
		}
		twins = append(twins, p)
	}
	return func() error {
		rig.Kill(twins...)
		return nil
	}, nil
}

// aim picks a fault's targets.
func (s *Stage) aim(ctx context.Context, number int, f scenario.Fault) Blow {
	b, servers, vps := Blow{Fault: f}, len(s.Servers), len(s.Net.VPs)
	aroundLeader := func(count int) (picked []int) {
		leader := s.leaderOf(ctx, s.busiestShard(f.At))
		for i := range count {
			picked = append(picked, (leader+i)%servers)
		}
		return picked
	}
	switch t := f.Target; t.Kind {
	case scenario.Leader:
		b.Servers = aroundLeader(1)
	case scenario.Minority:
		b.Servers = aroundLeader((servers - 1) / 2)
	case scenario.Majority:
		b.Servers = aroundLeader(servers/2 + 1)
	case scenario.AllServers:
		b.Servers = aroundLeader(servers)
	case scenario.Server:
		b.Servers = []int{t.N % servers}
	case scenario.Prober:
		b.VPs = []int{t.N % vps}
	case scenario.BusiestProber:
		vp, _ := s.latestAffected(f.At).Busiest()
		b.VPs = []int{vp}
	case scenario.Probers:
		order := rand.New(rand.NewPCG(s.Net.Scenario.Seed, uint64(number))).Perm(vps)
		b.VPs = order[:int(math.Ceil(t.Share*float64(vps)))]
	}
	return b
}

// farEnd picks the server that a cut link parts from the targets. The one that leads most shards has most to lose.
func (s *Stage) farEnd(ctx context.Context, targets []int) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := s.Client.GetStatus(ctx, &api.GetStatusRequest{}) // with no answer, the first will do
	leads := make([]int, len(s.Servers))
	for _, sh := range status.GetShards() {
		if server := slices.Index(s.Servers, sh.Leader); server >= 0 {
			leads[server]++
		}
	}
	for _, server := range targets {
		leads[server] = -1
	}
	return slices.Index(leads, slices.Max(leads))
}

// latestAffected returns the paths of the latest event to begin by t, or none.
func (s *Stage) latestAffected(t time.Duration) network.Paths {
	var latest *network.Occurrence
	for _, o := range s.Net.Occurrences {
		if o.At <= t && (latest == nil || o.At >= latest.At) {
			latest = o
		}
	}
	if latest == nil {
		return nil
	}
	return latest.Affected
}

func (s *Stage) busiestShard(t time.Duration) int {
	paths := make([]uint64, slices.Max(s.ShardOf)+1)
	for vp, affected := range s.latestAffected(t) {
		paths[s.ShardOf[vp]] += affected.GetCardinality()
	}
	return slices.Index(paths, slices.Max(paths))
}

// leaderOf waits a little for a shard to have a leader. Failing that, the first server stands in.
func (s *Stage) leaderOf(ctx context.Context, shard int) int {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for {
		status, _ := s.Client.GetStatus(ctx, &api.GetStatusRequest{})
		for _, sh := range status.GetShards() {
			if server := slices.Index(s.Servers, sh.Leader); int(sh.Index) == shard && sh.Available && server >= 0 {
				return server
			}
		}
		if !Sleep(ctx, 100*time.Millisecond) {
			s.Sayf("shard %d has no leader", shard)
			return 0
		}
	}
}
