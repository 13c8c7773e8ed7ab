package main

import (
	"context"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"changewatch.dev/changewatch/api"
)

const (
	brief = 4 * time.Second
	// long outlasts both a lease and the 10 s for which an answer may count as current.
	long = 14 * time.Second
)

// The kinds of fault that the checks draw conclusions from.
const (
	noQuorum = "no quorum"    // the target server cannot have one
	outage   = "outage"       // nor can any other
	unheard  = "unheard"      // no prober of the target vantage point reaches a server
	linkCut  = "one link cut" // between the target and one other server
	behind   = "behind"       // all servers were down from From, and came back by To with their clocks behind
)

// hold lets a fault last, and records it.
func (g *rig) hold(ctx context.Context, kind string, d time.Duration, targets ...*process) {
	from := now()
	sleep(ctx, d)
	for _, p := range targets {
		add(g.rec, &g.rec.Faults, fault{kind, p.name, from, now()})
	}
}

func each(ps []*process, do ...func(*process)) {
	for _, f := range do {
		for _, p := range ps {
			f(p)
		}
	}
}

func among(ps []*process, name string) bool {
	return slices.ContainsFunc(ps, func(p *process) bool { return p.name == name })
}

func apart(ps ...*process) cut {
	return func(from, to string) bool { return among(ps, from) != among(ps, to) }
}

func isServer(name string) bool { return strings.HasPrefix(name, "server") }

func freeze(p *process) { p.signal(syscall.SIGSTOP) }
func thaw(p *process)   { p.signal(syscall.SIGCONT) }

type mishap struct {
	name string
	do   func(victims []*process)
}

func (g *rig) serverMishaps(ctx context.Context) []mishap {
	few := g.servers / 2
	restart := func(kind string, n int, between ...func(*process)) func([]*process) {
		return func(s []*process) {
			each(s[:n], (*process).kill)
			each(s[:n], between...)
			g.hold(ctx, kind, brief, s[:n]...)
			each(s[:n], (*process).start)
		}
	}
	isolate := func(c func(victims ...*process) cut) func([]*process) {
		return func(s []*process) {
			defer g.board.cut(c(s[:few]...))()
			g.hold(ctx, noQuorum, long, s[:few]...)
		}
	}
	return []mishap{
		{"kill a minority", restart("killed", few)},
		{"kill a majority", restart(outage, few+1)},
		{"kill all", restart(outage, g.servers)},
		{"wipe a minority", restart("wiped", few, (*process).wipe)},
		{"roll back a minority", func(s []*process) {
			each(s[:few], (*process).keepDisk)
			sleep(ctx, brief)
			restart("rolled back", few, (*process).rollBack)(s)
		}},
		{"restart an hour ahead", func(s []*process) {
			need(os.WriteFile(s[0].dir+".offset", []byte("1h"), 0o600))
			restart("skewed", 1)(s)
			g.awaitReady(ctx)
			need(os.Remove(s[0].dir + ".offset"))
		}},
		{"pause a minority", func(s []*process) {
			each(s[:few], freeze)
			g.hold(ctx, "paused", long, s[:few]...)
			each(s[:few], thaw)
		}},
		{"let a minority run only in snatches", func(s []*process) {
			for end := now() + long; now() < end && ctx.Err() == nil; sleep(ctx, 30*time.Millisecond) {
				each(s[:few], freeze)
				sleep(ctx, rand.N(1500*time.Millisecond))
				each(s[:few], thaw)
			}
		}},
		{"cut off a minority", isolate(apart)},
		{"cut a minority from its peers only", isolate(func(v ...*process) cut {
			return func(from, to string) bool { return isServer(from) && isServer(to) && apart(v...)(from, to) }
		})},
		{"mute a minority", isolate(func(v ...*process) cut {
			return func(from, to string) bool { return among(v, from) && !among(v, to) }
		})},
		{"cut one link of each", func(s []*process) { // so the catalog's leader is among them
			for i := 0; i < len(s); i += 2 {
				g.cutLink(ctx, s[i], s[(i+1)%len(s)])
				g.awaitReady(ctx)
			}
		}},
		{"forget by rollback", func(s []*process) { s[0].keepDisk(); g.forget(ctx, s, (*process).rollBack) }},
		{"forget by wipe", func(s []*process) { g.forget(ctx, s, (*process).wipe) }},
	}
}

func (g *rig) cutLink(ctx context.Context, ends ...*process) {
	defer g.board.cut(func(from, to string) bool { return among(ends, from) && among(ends, to) })()
	g.hold(ctx, linkCut, long, ends...)
}

// breakServers does each mishap once. Its victims come busiest leader first.
func (g *rig) breakServers(ctx context.Context, all []mishap) {
	random := rand.New(rand.NewPCG(g.seed, 1))
	for _, i := range random.Perm(len(all)) {
		sleep(ctx, 2*time.Second)
		victims := g.byLeadership(ctx)
		log.Printf("%s, beginning with %s", all[i].name, victims[0].name)
		all[i].do(victims)
		healed := time.Now()
		if !g.awaitReady(ctx) {
			g.rec.trouble("no recovery after %q", all[i].name)
			return
		}
		log.Printf("ready after %.1f s", time.Since(healed).Seconds())
	}
}

// forget has a bare majority save some writes. One of them then loses its disk, and can reach only the servers that
// missed those writes. Together they are a majority too, and must not act as one.
func (g *rig) forget(ctx context.Context, s []*process, lose func(*process)) {
	forgetter, knowing, behind := s[0], s[1:g.servers/2+1], s[g.servers/2+1:]
	heal := g.board.cut(apart(behind...))
	g.hold(ctx, noQuorum, 2*brief, behind...)
	forgetter.kill()
	defer g.board.cut(apart(knowing...))()
	lose(forgetter)
	heal()
	forgetter.start()
	g.hold(ctx, outage, 10*time.Second, s...)
}

func (g *rig) byLeadership(ctx context.Context) []*process {
	status, _ := g.client.GetStatus(ctx, &api.GetStatusRequest{}) // without it, any order will do
	led := map[string]int{}
	for _, shard := range status.GetShards() {
		led[shard.GetLeader()] += int(shard.GetVantagePoints())
	}
	return slices.SortedStableFunc(slices.Values(g.cluster), func(a, b *process) int { return led[b.addr] - led[a.addr] })
}

// breakProbers keeps two probers in trouble at a time, until ctx ends.
func (g *rig) breakProbers(ctx context.Context) {
	var tracks sync.WaitGroup
	for track := range 2 {
		tracks.Go(func() {
			random := rand.New(rand.NewPCG(g.seed, uint64(2+track)))
			for n := 4 * track; ctx.Err() == nil; n++ {
				i := 2*random.IntN(len(g.probers)/2) + track
				all := g.proberMishaps(ctx, i)
				m := all[n%len(all)]
				log.Printf("%s: %s", g.probers[i].name, m.name)
				m.do(g.probers[i : i+1])
				sleep(ctx, brief)
			}
		})
	}
	tracks.Wait()
}

func (g *rig) proberMishaps(ctx context.Context, i int) []mishap {
	p := g.probers[i]
	restart := func(d time.Duration, between ...func(*process)) func([]*process) {
		return func(v []*process) {
			p.kill()
			each(v, between...)
			g.hold(ctx, unheard, d, p)
			p.start()
		}
	}
	// withTwin runs a second prober while the first is in some trouble, and for a while after it.
	withTwin := func(begin func() (end func())) func([]*process) {
		return func([]*process) {
			twin, end := g.startProber(i, "-twin"), begin()
			g.hold(ctx, "twin", long, p)
			end()
			sleep(ctx, brief)
			twin.kill()
		}
	}
	return []mishap{
		{"restart at once", restart(0)},
		{"pause", func([]*process) { freeze(p); g.hold(ctx, unheard, long, p); thaw(p) }},
		{"wipe", restart(0, (*process).wipe)},
		{"twin, while cut off", withTwin(func() func() { return g.board.cut(apart(p)) })},
		{"cut off", func([]*process) { defer g.board.cut(apart(p))(); g.hold(ctx, unheard, long, p) }},
		{"roll back", func(v []*process) { p.keepDisk(); sleep(ctx, brief); restart(0, (*process).rollBack)(v) }},
		{"twin, while paused", withTwin(func() func() { freeze(p); return func() { thaw(p) } })},
		{"kill", restart(long)},
		{"twin", withTwin(func() func() { return func() {} })},
	}
}
