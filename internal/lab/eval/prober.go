package eval

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// vantagePoint is a prober, and what is on its way to and from it.
type vantagePoint struct {
	// toGateway is the latest probe that the wire carries under another destination than its own.
	toGateway packet.Probe

	index int
	core  *prober.Core
	// flying holds the answered probes whose reply has not arrived yet, in the order of their arrival.
	flying []network.Exchange
	// The prober leaves a call for its shard to take, and the shard leaves the reply.
	call  *probe.SyncRequest
	reply *probe.SyncReply

	// With Config.Purposes: the purpose of each destination's latest order, and the probes of each second.
	purposes []probe.Purpose
	spent    [][probe.Purposes]int32
}

func (r *Run) newVantagePoint(index int) *vantagePoint {
	v := &vantagePoint{index: index}
	cfg := prober.Config{VP: r.net.VPs[index].Name, Process: probe.Process{Nonce: uint64(index) + 1}, Step: step}
	if r.cfg.Purposes {
		v.purposes = make([]probe.Purpose, len(r.net.Dests))
		v.spent = make([][probe.Purposes]int32, r.net.Scenario.Duration/time.Second+1)
		cfg.Started = func(o probe.Order) {
			dest, _ := r.net.DestOf(o.Dest)
			v.purposes[dest] = o.Purpose
		}
	}
	v.core = prober.New(cfg)
	return v
}

func arrival(e *network.Exchange) time.Duration { return e.At + e.RTT }

func (v *vantagePoint) step(r *Run, at time.Duration) {
	now := r.moment(at).Mono
	v.receive(r, at)
	if v.reply != nil {
		v.core.Accept(now, v.reply)
		v.reply = nil
	}
	for p, ok := v.core.Next(now); ok; p, ok = v.core.Next(now) {
		dest, known := r.net.Carrier(v.index, p.Dest, p.TTL)
		if !known {
			panic(fmt.Sprintf("a probe was sent to %s, which nobody asked to track", p.Dest))
		}
		if p.Dest != r.net.Dests[dest] || p.ID == v.toGateway.ID {
			v.toGateway = p
		}
		r.wire.Send(v.index, network.Probe{At: at, Dest: dest, TTL: p.TTL, ID: p.ID, ToGateway: p.Dest != r.net.Dests[dest]})
		if v.spent != nil && at >= 0 {
			v.spent[at/time.Second][v.purposes[dest]]++
		}
	}
	if v.core.Due(now) {
		v.call = new(v.core.Request(now))
	}
	if r.suffers(Cut, at, v) {
		v.call = nil
	}
}

// receive hands the prober the replies that have arrived by a time.
func (v *vantagePoint) receive(r *Run, at time.Duration) {
	for _, e := range r.wire.Receive(v.index) {
		if e.Outcome == network.Answered {
			v.flying = append(v.flying, e)
			for i := len(v.flying) - 1; i > 0 && arrival(&v.flying[i-1]) > arrival(&e); i-- {
				v.flying[i-1], v.flying[i] = e, v.flying[i-1]
			}
		}
	}
	n := 0
	for ; n < len(v.flying) && arrival(&v.flying[n]) <= at; n++ {
		reply := r.net.Packet(&v.flying[n])
		if reply.ID == v.toGateway.ID {
			reply.Dest, v.toGateway = v.toGateway.Dest, packet.Probe{}
		}
		v.core.Receive(r.moment(arrival(&v.flying[n])).Mono, reply)
	}
	v.flying = slices.Delete(v.flying, 0, n)
}

// Notes is a score.Notes that shows what probes were spent on. It needs Config.Purposes.
func (r *Run) Notes(from, to time.Duration, busiest int) string {
	return fmt.Sprintf("probes/s each: %s | at %s: %s", spending(from, to, r.vps), r.net.VPs[busiest].Name, spending(from, to, r.vps[busiest:busiest+1]))
}

func spending(from, to time.Duration, vps []*vantagePoint) string {
	var words []string
	for purpose := range probe.Purposes {
		probes := 0.0
		for _, v := range vps {
			for _, second := range v.spent[from/time.Second : to/time.Second] {
				probes += float64(second[purpose])
			}
		}
		if rate := probes / float64(len(vps)) / max((to-from).Seconds(), 1); rate >= 0.5 {
			words = append(words, fmt.Sprintf("%s %.0f", purpose, rate))
		}
	}
	return strings.Join(words, ", ")
}
