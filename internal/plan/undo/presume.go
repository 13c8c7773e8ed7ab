package undo

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A repair may leave any path on the detour, and the routers at the site can answer for only a few hundred a second.
// So random checks bound the share that is left, and the paths that wait for their own are presumed back.

// spotCheck is the random checks of one undone round's paths in this shard.
type spotCheck struct {
	shard.Presume
	p *Judge
	e *scene.Footprint
	// pending holds the drawn paths that have not been counted, in order, and waiting those of them that are to be asked.
	pending, waiting []*drawn
	// lead counts by how many each vantage point's misses exceed a quarter of its checks, in quarters.
	lead map[route.VP]int
	// asked is the time until which its rate is spent, and resumes when it may draw again. logged is when it last changed the shard's presumption.
	asked, resumes, logged route.Time
	unlogged               bool
}

type drawn struct {
	scene.Path
	ttl, tries int
	hop        route.Addr
	// Once it is done, it is back or not, or was dropped since it cannot be asked.
	done, back, dropped bool
}

const (
	// spotCheckRate is the checks a second for one round, in all shards together.
	spotCheckRate = 120
	// Paths are presumed back once no more than loosestBound of them can be away. The checks go on until closeBound, or mostChecks.
	loosestBound, closeBound = 0.05, 0.01
	mostChecks               = 1000
	// An outage's paths are asked at their own ends, which is the check that each needs anyway. Alerts wait for those,
	// so they go on at outageRate in each shard until no more than fewPaths can be cut off.
	outageRate, fewPaths = 200, 10
	// mostPending bounds the drawn paths that wait for a router or a vantage point.
	mostPending = 64
)

// SpotCheck checks the paths of the rounds that have lately been seen mended.
func (p *Judge) SpotCheck(now route.Time) {
	for e := range p.spotChecks {
		if !slices.Contains(p.scene.Ended(), e) {
			delete(p.spotChecks, e)
		}
	}
	for _, e := range p.scene.Ended() {
		if p.spotChecks[e] == nil && e.Opened != 0 && !e.Background && now.Sub(max(e.Closed, p.Start)) < term.Converging && !e.RepairUnseen {
			p.spotChecks[e] = p.resumeSpotCheck(e)
		}
		if s := p.spotChecks[e]; s != nil {
			s.step(now)
		}
	}
}

// resumeSpotCheck goes on from what the shard has, which is nil until it has closed the round.
func (p *Judge) resumeSpotCheck(e *scene.Footprint) (s *spotCheck) {
	for _, v := range p.scene.Vantages() {
		paths, had := v.Homecoming(e.ID, e.Round)
		if paths == nil {
			continue
		}
		if s == nil {
			s = &spotCheck{Presume: shard.Presume{Presumption: had}, p: p, e: e, lead: map[route.VP]int{}}
		}
		if had.MostAway == 0 && mostAway(had) > 0 {
			s.lead[v.Name] = 1
		}
	}
	return s
}

// mostAway returns the bound that some checks give, in millionths, or zero if that is too loose.
func mostAway(p shard.Presumption) int {
	if share := audit.MostMissed(p.Checked, p.Missed); share <= loosestBound {
		return int(1e6*share) + 1
	}
	return 0
}

func (s *spotCheck) step(now route.Time) {
	rate := spotCheckRate / float64(s.p.Shards)
	if s.e.Cuts() {
		rate = outageRate
	}
	for (len(s.waiting) > 0 || s.wants(now)) && spend.Allow(&s.asked, now, rate) {
		if s.wants(now) {
			s.draw(now)
		}
		if len(s.waiting) > 0 {
			s.ask(now, term.Pop(&s.waiting), rate)
		}
	}
	// Silence takes longest, so outcomes count in the order of the draw.
	for len(s.pending) > 0 && s.pending[0].done {
		if x := term.Pop(&s.pending); !x.dropped {
			s.count(now, x)
		}
	}
	if s.unlogged && now.Sub(s.logged) >= 2*time.Second {
		s.log(now)
	}
}

func (s *spotCheck) wants(now route.Time) bool {
	bound := audit.MostMissed(s.Checked, s.Missed)
	loose := s.Checked < mostChecks && bound > closeBound || s.e.Cuts() && bound*float64(s.e.Size()) > fewPaths
	return loose && now >= s.resumes && len(s.pending) < mostPending
}

// log tells the shard. Nothing is presumed at a vantage point that has missed the draw, or whose own paths are often away.
func (s *spotCheck) log(now route.Time) {
	u := s.Presume
	u.Except, u.MostAway = nil, mostAway(s.Presumption)
	for _, v := range s.p.scene.Vantages() {
		if v.Offline() {
			s.lead[v.Name] = max(s.lead[v.Name], 1)
		}
		if s.lead[v.Name] > 0 {
			u.Except = append(u.Except, v.Name)
		}
	}
	s.p.Decisions.Presume = append(s.p.Decisions.Presume, u)
	s.logged, s.unlogged = now, false
}

// draw picks one of the paths that would be presumed back, each with the same chance.
func (s *spotCheck) draw(now route.Time) {
	const tries = 16
	vantages, total := s.p.scene.Vantages(), 0
	sets := make([]*roaring.Bitmap, len(vantages))
	for i, v := range vantages {
		paths, _ := v.Homecoming(s.e.ID, s.e.Round)
		sets[i] = cmp.Or(paths, roaring.New())
		total += int(sets[i].GetCardinality())
	}
	for try := 0; try < tries && total > 0; try++ {
		n := s.p.rng.IntN(total)
		i := slices.IndexFunc(sets, func(paths *roaring.Bitmap) bool {
			n -= int(paths.GetCardinality())
			return n < 0
		})
		v, d := vantages[i], term.Some(s.p.rng, sets[i])
		if !v.Wanted(d) || !v.Unchecked(d, now) {
			continue
		}
		if hop, ttl := s.aim(scene.Path{V: v, Dest: d}); ttl > 0 {
			x := &drawn{Path: scene.Path{V: v, Dest: d}, ttl: ttl, hop: hop}
			s.waiting, s.pending = append(s.waiting, x), append(s.pending, x)
			return
		}
	}
	s.resumes = now.Add(time.Second) // hardly any is left
}

// aim returns the hop that shows a path to be on its route from before the round: one of its sites', or else one that others have left.
// After an outage it is the last.
func (s *spotCheck) aim(o scene.Path) (route.Addr, int) {
	home := o.V.Believed(o.Dest, nil)
	if s.e.Cuts() && !home.Stop.Broken() {
		return home.Last(), len(home.Hops)
	}
	// Paths had stayed at some sites, whose hop may be a balancer's, or on the detour too.
	sites := slices.SortedStableFunc(slices.Values(s.e.Sites()), func(a, b *scene.Site) int {
		return cmp.Or(cmp.Compare(min(a.First.Stayed, 1), min(b.First.Stayed, 1)), b.Moved-a.Moved)
	})
	for _, q := range sites {
		if ttl := scene.Telling(q.Cell, home); ttl > 0 && q.Cell.Admits(o.V.Name, s.p.Table.Addr(o.Dest), s.p.Atlas.Class(o.Dest).Origin) {
			return home.At(ttl), ttl
		}
	}
	ttl := slices.IndexFunc(home.Hops, func(hop route.Addr) bool { return s.e.TimesLeft(hop) > s.e.TimesJoined(hop) }) + 1
	return home.At(ttl), ttl
}

func (s *spotCheck) ask(now route.Time, x *drawn, rate float64) {
	const tries = 16
	v := x.V
	switch {
	case v.Offline() || !v.Wanted(x.Dest):
		x.done, x.dropped = true, true
		return
	case !v.MayProbe(x.Dest) || !s.affords(now, v) || !s.p.spend.Book(now, pace.Urgent, 2*rate, x.hop):
		s.waiting = append(s.waiting, x)
		return
	}
	ttl := uint8(x.ttl)
	v.Urge(spend.CheckTask(x.Dest, spend.TTLs{ttl, ttl}, probe.Verify, func(now route.Time, f *shard.Finding) {
		if f != nil {
			// Only a hop of the detour shows it away. Any other may be a balancer's second way, and silence a ration.
			r := &f.Result
			x.back = r.Hop == x.hop && r.Manner != probe.Refused
			if x.tries++; !r.Hop.Answers() {
				x.tries++ // it has had two probes
			}
			x.done = x.back || x.tries >= tries || s.e.TimesJoined(r.Hop) > s.e.TimesLeft(r.Hop)
		}
		if !x.done {
			s.waiting = append(s.waiting, x)
		}
	}))
}

// affords gives an outage's many checks a larger share, which yields to the samples of other events.
func (s *spotCheck) affords(now route.Time, v *scene.Vantage) bool {
	if s.e.Cuts() {
		return v.AffordsRecheck(now, false, true)
	}
	return v.AffordsLook(now)
}

func (s *spotCheck) count(now route.Time, x *drawn) {
	s.Checked, s.unlogged = s.Checked+1, true
	if s.lead[x.V.Name]--; !x.back {
		s.Missed, s.lead[x.V.Name] = s.Missed+1, s.lead[x.V.Name]+4
	}
	// Routers may still have been converging. Each fresh start waits twice as long.
	if s.Missed > 4 && float64(s.Missed) > loosestBound*float64(s.Checked) {
		s.Checked, s.Missed, s.resumes = 0, 0, now.Add(max(now.Sub(s.e.Closed), time.Second))
		clear(s.lead)
	}
}
