package plan

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/route"
)

// shot is a way to tell with one reply whether a path moved.
type shot struct {
	ttls      [3]uint8
	responder route.Addr
	// best is the TTL at which a move is surest to show.
	best uint8
	// most is the power of that TTL's hop.
	most float32
}

type target struct {
	ttl   uint8
	power float32
}

// power estimates the chance that a path which crossed the hop and moved no longer crosses it.
// A hop that few traces have met is taken to be like the others of its AS.
func (q *inquiry) power(hop route.Addr) float32 {
	r, prior := q.hops[hop], float32(0)
	if as := q.networks[q.p.cfg.ASOf(hop)]; as.left > 0 {
		prior = float32(as.left) / float32(as.left+max(as.kept, 0)+2)
	}
	if q.leads[hop] {
		prior = max(prior, 0.7)
	}
	return (float32(r.left) + prior) / (float32(r.left+r.kept) + 1)
}

// aim chooses where to probe a path. It goes for a hop that moved paths leave, or a TTL at which the predicted
// route differs: a detour of another length shows all the way to the destination, which spares the few routers on
// the detour itself. It returns false if every good target has had its share of probes for now.
func (q *inquiry) aim(now route.Time, before route.Route, guess detour.Guess, chance float32) (shot, bool) {
	var buf [route.MaxHops]target
	targets := buf[:0]
	var sh shot
	hole := -1
	if q.dark() {
		hole = slices.IndexFunc(before.Hops, q.endsAt)
	}
	for i, h := range before.Hops {
		if !h.Answers() || q.p.state.Varies(h) {
			continue
		}
		// With nothing better to go by, the far end shows any change of length.
		power := max(q.power(h), 0.05) + 0.002*float32(i)
		if q.hops[h].kept == 0 && (q.besideEnd(before, i) || hole >= 0 && i > hole) {
			power = max(power, 0.6)
		}
		if power > sh.most {
			sh.most, sh.best = power, uint8(i+1)
		}
		if next := guess.Route.Expect(i + 1); guess.Found {
			switch {
			case next == h:
				power *= 0.5
			case !next.Answers() && !guess.Route.Stop.Broken():
				power *= 0.3
			case !next.Answers() && q.p.rations(h):
				power *= 0.3
			case chance > 0.9 || guess.Close && chance > 0.6:
				power = max(power, 0.9)
			default:
				power = max(power, 0.5)
			}
		}
		targets = append(targets, target{uint8(i + 1), power * (1 + 0.1*q.p.rng.Float32())})
	}
	if len(targets) == 0 {
		return sh, true
	}
	slices.SortFunc(targets, func(a, b target) int { return cmp.Compare(b.power, a.power) })
	for i, t := range targets {
		if t.power < 0.75*targets[0].power {
			targets = targets[:i]
			break
		}
	}
	for i, t := range targets {
		sh.responder = before.At(int(t.ttl))
		if guess.Found && chance >= 0.5 {
			sh.responder = guess.Route.Expect(int(t.ttl))
		}
		// A black hole that is not one after all would leave the old hop to answer.
		if q.p.mayAim(now, cmp.Or(sh.responder, before.At(int(t.ttl)))) {
			for k := range sh.ttls {
				sh.ttls[k] = targets[(i+k)%len(targets)].ttl
			}
			if q.dark() && !q.p.rations(before.At(int(sh.ttls[0]))) && !q.p.rations(before.At(int(sh.ttls[1]))) {
				sh.ttls[2] = 0 // silence is the expected answer, so each further try costs a probe
			}
			return sh, true
		}
	}
	return sh, false
}
