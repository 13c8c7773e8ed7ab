package triage

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// commitTime is left for a decision to be committed, even if that takes an election.
const commitTime = 5 * time.Second

// meetDeadline gives a fate to each change that could be late if it waited for another round of decisions.
// It goes by the shard's own list, so it needs none of triage's steps to have come in time, or at all.
func (p *Triage) meetDeadline(now route.Time) {
	// The next round may take as long again to end as to come.
	due := p.State.UndecidedBefore(now.Add(commitTime + 2*p.Gap() - ledger.Deadline))
	if len(due) == 0 {
		return
	}
	owed := map[shard.ChangeKey]bool{}
	for _, c := range due {
		owed[c.Key] = !p.outlasted(c) || now.Sub(p.Start) > decideAfter
	}
	for _, r := range p.unruled {
		if owed[r.change] {
			r.rule(now)
		}
	}
	for _, v := range p.scene.Vantages() {
		for _, c := range p.at(v).loose {
			if owed[c.Stored] {
				p.dismiss(c)
			}
		}
	}
	for _, f := range p.Decisions.Fates {
		delete(owed, f.Change)
	}
	for _, m := range p.Decisions.Late {
		delete(owed, m.Change)
	}
	for _, c := range due {
		// Triage has not had it: the shard stored it during this round, or its path has been removed since.
		if owed[c.Key] {
			p.Decisions.Fates = append(p.Decisions.Fates, shard.Fate{Change: c.Key, Kind: shard.NotSpreading})
		}
	}
}

// outlasted reports whether a change's deadline had passed before this term, as when the shard had no leader.
func (p *Triage) outlasted(c *shard.Change) bool { return p.Start.Sub(c.Key.At) > ledger.Deadline }
