package chaos

import (
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
)

const (
	proberStep = 50 * time.Millisecond
	callLimit  = time.Second
)

type vantagePoint struct {
	name     route.VP
	number   int
	group    roster.Group // the catalog until it has a shard
	stations []*station
	record
}

// station is a machine that probes for a vantage point. A second one is a duplicate.
type station struct {
	host
	product    *product
	vp         *vantagePoint
	spool, old []probe.Batch
	server     int // the one it calls
}

// proberLife is one run of a station's process.
type proberLife struct {
	process
	*station
	core    *prober.Core
	born    time.Duration
	calling *probe.SyncRequest
}

func (p *product) newStation(vp *vantagePoint) *station {
	s := &station{host: host{name: fmt.Sprintf("%s/%d", vp.name, len(vp.stations))}, product: p, vp: vp}
	vp.stations = append(vp.stations, s)
	return s
}

func (s *station) start() {
	if s.running != nil {
		return
	}
	p := s.product
	p.say("%s starts", s.name)
	l := &proberLife{station: s, born: p.now}
	l.core = prober.New(prober.Config{
		VP: s.vp.name, Process: probe.Process{Nonce: p.rand.Uint64(), Seat: s.name}, Step: proberStep, Reserve: true,
		Spooled: slices.Clone(s.spool), Acked: func(b probe.Batch) { p.acknowledged(s.vp, b) },
		Started: func(o probe.Order) { p.truth.begun[order{s.vp.name, o.ID}] = true },
	})
	s.running = &l.process
	p.every(&l.process, proberStep, l.step)
}

func (s *station) kill() {
	if s.running != nil {
		s.product.say("%s is killed", s.name)
		s.running.dead, s.running = true, nil
	}
}

func (l *proberLife) mono() time.Duration { return l.product.now - l.born }

func (l *proberLife) step() {
	p := l.product
	for sent, ok := l.core.Next(l.mono()); ok; sent, ok = l.core.Next(l.mono()) {
		p.probed(l)
		if reply := p.world.answer(l.vp.number, sent); !p.chance(0.01) {
			p.after(&l.process, time.Duration(sent.TTL)*3*time.Millisecond, func() { l.core.Receive(l.mono(), reply) })
		}
	}
	if l.calling == nil && l.core.Due(l.mono()) {
		l.call()
	}
}

func (l *proberLife) call() {
	p, request, made := l.product, new(l.core.Request(l.mono())), l.product.now
	l.calling, l.spool = request, slices.Clone(l.core.Unacked())
	l.vp.noteLate(request.Batches)
	tryAnother := func() {
		if l.calling == request {
			l.calling, l.server = nil, l.server+1
		}
	}
	p.after(&l.process, callLimit, tryAnother)
	to := p.servers[l.server%len(p.servers)]
	if to.life == nil && p.net.open(&l.host, &to.host) { // the connection is refused
		p.after(&l.process, 2*p.net.latency, tryAnother)
	}
	post(&p.net, &l.host, &to.host, request, func(got *probe.SyncRequest) {
		respond := func(reply *probe.SyncReply) { post(&p.net, &to.host, &l.host, reply, l.accept) }
		if p.sync(to.life.replicas[l.vp.group], call{got, respond}) {
			l.vp.heard = max(l.vp.heard, made)
		} else {
			p.net.send(&to.host, &l.host, tryAnother)
		}
	})
}

func (l *proberLife) accept(reply *probe.SyncReply) {
	if l.dead {
		return
	}
	if l.calling != nil && l.calling.Call == reply.Call {
		l.calling = nil
	}
	l.core.Accept(l.mono(), reply)
}

// strike causes a fault at a prober, or has the operator pause them all.
func (p *product) strike() {
	if p.chance(0.1) {
		p.pauseProbing(p.upTo(2 * longestFault))
		return
	}
	vp := pick(p.sim, p.vps...)
	if len(vp.stations) == 0 {
		return
	}
	s := vp.stations[0]
	switch p.rand.IntN(6) {
	case 0:
		p.count("duplicate probers")
		rival := p.newStation(vp)
		rival.spool = pick(p.sim, nil, s.spool)
		rival.start()
		p.after(nil, p.upTo(2*longestFault), rival.kill)
	case 1:
		if p.count("paused probers"); s.running != nil {
			s.running.pausedUntil = p.now + p.upTo(longestFault)
			p.say("%s is paused until %v", s.name, s.running.pausedUntil)
		}
	case 2:
		p.count("probers cut off")
		p.cutOff(&cut{inside: []*host{&s.host}, out: p.chance(0.8), in: true}, p.upTo(longestFault))
	default:
		p.count("restarted probers")
		s.kill()
		s.spool, s.old = pick(p.sim, s.spool, s.spool, s.old, nil), s.spool
		p.after(nil, pick(p.sim, 0, p.awhile()), s.start)
	}
}
