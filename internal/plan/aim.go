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
	// powers holds the chance that a move shows at each TTL, should the prediction be wrong.
	powers [3]float32
	// best is the TTL at which a move is surest to show, and most the power of its hop.
	best uint8
	most float32
	// behindHole says that silence is what a moved path would give.
	behindHole bool
}

type target struct {
	ttl uint8
	// worth is its power if the prediction is right.
	power, worth float32
}

// A hop with this power is telling: a path that still crosses it has been shown to stay.
const telling = 0.9

// power estimates the chance that a path which crossed the hop and moved no longer crosses it.
// A hop that few traces have met is taken to be like the others of its AS.
func (q *inquiry) power(hop route.Addr) float32 {
	r, prior := q.hops[hop], float32(0)
	if as := q.networks[q.p.asOf(hop)]; as.left > 0 {
		prior = float32(as.left) / float32(as.left+max(as.kept, 0)+2)
	}
	if q.leads[hop] {
		prior = max(prior, 0.7)
		if c := q.roll.byHop[hop]; c != nil && (c.absent >= enough || q.empty(hop)) {
			return 1
		}
	}
	return (float32(r.left) + prior) / (float32(r.left+r.kept) + 1)
}

// surest returns the TTL of the hop on a route that moved paths have most reliably left.
func (q *inquiry) surest(r route.Route) (ttl uint8) {
	most := float32(-1)
	for i, h := range r.Hops {
		if power := q.power(h); h.Answers() && power > most {
			most, ttl = power, uint8(i+1)
		}
	}
	return ttl
}

// mayHide reports whether a route that still had its hop at a TTL may well have moved at another.
func (q *inquiry) mayHide(r route.Route, ttl uint8) bool {
	heard := q.power(r.At(int(ttl)))
	return q.dark() || heard < telling && (q.drawn() || q.slow() || q.power(r.At(int(q.surest(r)))) >= 0.3)
}

// aim chooses where to probe a path. It goes for a hop that moved paths leave, or a TTL at which the predicted
// route differs: a detour of another length shows all the way to the destination, which spares the few routers on
// the detour itself. It returns false if every good target has had its share of probes for now.
func (q *inquiry) aim(now route.Time, before route.Route, guess detour.Guess, pk pick) (shot, bool) {
	if q.dark() {
		return q.aimDark(now, before, pk)
	}
	var buf [route.MaxHops]target
	targets := buf[:0]
	var sh shot
	reshaped := float32(max(q.reshaped, 0)) / float32(max(q.lessons, 0)+1)
	for i, h := range before.Hops {
		if !h.Answers() {
			continue
		}
		// With nothing better to go by, the far end shows any change of length.
		power := max(q.power(h), 0.05)
		if power += (1-power)*reshaped*sh.most + 0.0005*float32(i); power > sh.most {
			sh.most, sh.best = min(power, 1), uint8(i+1)
		}
		worth := power
		if next := guess.Route.Expect(i + 1); guess.Found {
			switch {
			case next == h:
				worth *= 0.5
			case !next.Answers() && (!guess.Route.Stop.Broken() || q.p.rations(h)):
				worth *= 0.3
			case pk.chance > 0.9 || guess.Close && pk.chance > 0.6:
				worth = max(worth, 0.9)
			default:
				worth = max(worth, 0.5)
			}
		}
		if q.p.state.Varies(h) {
			// Most paths that cross such a hop come by no balancer, so it is a worse target but no blind spot.
			worth *= 0.6
		}
		targets = append(targets, target{uint8(i + 1), power, worth * (1 + 0.1*q.p.rng.Float32())})
	}
	slices.SortFunc(targets, func(a, b target) int { return cmp.Compare(b.worth, a.worth) })
	if weak := slices.IndexFunc(targets, func(t target) bool { return t.worth < 0.8*targets[0].worth }); weak >= 0 {
		targets = targets[:weak]
	}
	for i, t := range targets {
		if sh.responder = before.At(int(t.ttl)); guess.Found && pk.chance >= 0.5 {
			sh.responder = cmp.Or(guess.Route.Expect(int(t.ttl)), sh.responder)
		}
		if q.mayAim(now, urgencyOf(pk.wrong), sh.responder) {
			for k := range sh.ttls {
				next := targets[(i+k)%len(targets)]
				sh.ttls[k], sh.powers[k] = next.ttl, next.power
			}
			return sh, true
		}
	}
	return sh, false
}

// aimDark aims at the last hops of a route, which are the least busy and lie behind any black hole on it.
func (q *inquiry) aimDark(now route.Time, before route.Route, pk pick) (shot, bool) {
	hole := q.lastHole(before)
	sh, n := shot{behindHole: hole >= 0}, 0
	for i := len(before.Hops) - 1; i > hole && n < 2; i-- {
		if h := before.Hops[i]; h.Answers() && !q.p.rations(h) && (n == 0 || hole >= 0) {
			sh.ttls[n], n = uint8(i+1), n+1
		}
	}
	if n == 0 {
		// Nothing behind the hole answers, so nothing can show a change.
		return sh, false
	}
	// Silence is the expected answer of a likely path, so each further try costs a probe.
	if sh.best, sh.ttls[1] = sh.ttls[0], cmp.Or(sh.ttls[1], sh.ttls[0]); pk.chance < 0.3 || n == 1 {
		sh.ttls[2] = sh.ttls[0]
	}
	sh.responder = before.At(int(sh.best))
	return sh, q.p.mayAwaitSilence(now, before, int(sh.best), q.fare) && q.mayAim(now, urgencyOf(pk.wrong), sh.responder)
}

// lastHole returns the index of the last hop of a route at which paths were seen to break off, or -1.
// The earlier ones may just precede a router that was out of replies, so hearing it would not show a path to be whole.
func (q *inquiry) lastHole(r route.Route) int {
	for i := len(r.Hops) - 2; i >= 0; i-- {
		if q.isHole(r.Hops[i]) {
			return i
		}
	}
	return -1
}
