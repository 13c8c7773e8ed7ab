package search

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// SeekRefusal checks one of an outage's paths again, if only a rationed refusal can show that it has been hit. It reports whether there is one.
func (p *Searcher) SeekRefusal(now route.Time, v *scene.Vantage) bool {
	for i := 0; i < len(p.books.AccountsAt(v)) && p.evidence.SeesRations(); i++ {
		e := p.books.AccountsAt(v)[i].Report()
		if !e.Cuts() || !slices.ContainsFunc(e.Sites(), func(q *scene.Site) bool { return q.Age(now) <= term.Pursuit }) {
			continue
		}
		// Only the ledger has them all. Some were taken to have stayed, since the last hop before their gap still answers.
		mute := e.Ledger().Account(v.VantagePoint).Paths(ledger.NoAnswer)
		if mute.IsEmpty() {
			continue
		}
		if d := term.Some(p.rng, mute); v.MayBeRefused(now, d) && len(v.Formers(d)) == 0 {
			if !v.Testing() {
				v.QueueTest(spend.CheckTask(d, spend.TTLs{route.MaxHops}, probe.Verify, func(now route.Time, f *shard.Finding) {
					if f != nil {
						p.links.Watched(now, v, f)
					}
				}))
			}
			return true
		}
	}
	return false
}
