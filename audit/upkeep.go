package main

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"changewatch.dev/changewatch/api"
)

// upkeepMishaps are an operator's chores, and faults that strike in the middle of them.
func (g *rig) upkeepMishaps(ctx context.Context) []mishap {
	random := rand.New(rand.NewPCG(g.seed, 4))
	aMoment := func() { sleep(ctx, time.Duration(random.IntN(600))*time.Millisecond) }
	return []mishap{
		{"restart each in turn", func(s []*process) {
			for _, p := range s {
				p.end(syscall.SIGTERM)
				p.start()
				g.awaitReady(ctx)
			}
		}},
		{"kill ten leaders in a row", func([]*process) {
			for range 10 {
				p := g.byLeadership(ctx)[0]
				p.kill()
				aMoment()
				p.start()
				g.awaitReady(ctx)
			}
		}},
		{"kill while catching up from nothing", func(s []*process) {
			for i := range 12 {
				if s[0].kill(); i%3 == 0 {
					s[0].wipe()
				}
				s[0].start()
				aMoment()
			}
		}},
		{"wipe each in turn", func(s []*process) {
			for _, p := range s {
				each([]*process{p}, (*process).kill, (*process).wipe, (*process).start)
				if !g.awaitReady(ctx) {
					return
				}
			}
		}},
		{"cut one link", func(s []*process) { g.cutLink(ctx, s[:2]...) }},
		{"restart all an hour behind", func(s []*process) {
			each(s, (*process).kill, func(p *process) { need(os.WriteFile(p.dir+".offset", []byte("-1h"), 0o600)) })
			down := now()
			g.hold(ctx, outage, long, s...)
			each(s, (*process).start)
			g.awaitReady(ctx)
			add(g.rec, &g.rec.Faults, fault{Kind: behind, From: down, To: now()})
			each(s, func(p *process) { need(os.Remove(p.dir + ".offset")) })
		}},
		{"kill while a server joins, and while it leaves", func(s []*process) { g.joinAndLeave(ctx, s[0]) }},
		{"back up with a server down, and restore", func(s []*process) {
			s[0].kill()
			defer s[0].start()
			g.backUpAndRestore(ctx, s[1])
		}},
	}
}

// command runs the command line, and reports whether it succeeded.
func (g *rig) command(ctx context.Context, args ...string) bool {
	out, err := exec.CommandContext(ctx, g.binary, args...).CombinedOutput()
	if err != nil {
		g.rec.trouble("%v: %v: %s", args, err, out)
	}
	return err == nil
}

func (g *rig) joinAndLeave(ctx context.Context, victim *process) {
	g.spare.start()
	defer g.spare.kill()
	sleep(ctx, time.Second)
	for _, step := range []struct {
		verb    string
		servers int
	}{{"add", g.servers + 1}, {"remove", g.servers}} {
		g.command(ctx, "servers", step.verb, g.spare.addr, "--servers", victim.addr)
		victim.kill()
		g.hold(ctx, "killed", time.Second, victim)
		victim.start()
		if !g.awaitReady(ctx) || !await(ctx, 90*time.Second, func(ctx context.Context) bool {
			s, _ := g.client.GetStatus(ctx, &api.GetStatusRequest{})
			return len(s.GetServers()) == step.servers
		}) {
			g.rec.trouble("servers %s did not finish", step.verb)
		}
		sleep(ctx, brief)
	}
}

// backUpAndRestore records the restored histories as reads that lasted as long as the backup did.
func (g *rig) backUpAndRestore(ctx context.Context, from *process) {
	file, addr := filepath.Join(g.dir, "backup"), freeAddress()
	restored := g.process("restored", nil)
	g.upgrade(restored)
	place := []string{"--data", restored.dir, "--listen", addr}
	restored.args = func() []string { return append([]string{"server"}, place...) }
	backup := call{Server: from.name, Method: "Backup", Start: now()}
	ok := g.command(ctx, "backup", file, "--servers", from.addr)
	if backup.End = now(); !ok || !g.command(ctx, append([]string{"restore", file}, place...)...) {
		return
	}
	restored.start()
	defer restored.kill()
	server := dial(addr)
	if !await(ctx, time.Minute, func(ctx context.Context) bool {
		s, _ := server.GetStatus(ctx, &api.GetStatusRequest{})
		return s.GetReady()
	}) {
		g.rec.trouble("the restored server did not become ready")
		return
	}
	for n := range importVPs * importDsts {
		res, _ := server.GetHistory(ctx, wholeHistory(importPath(n))) // a failure counts as an empty history
		add(g.rec, &g.rec.Histories, historyRead{backup, importPath(n), timesOf(res)})
	}
}
