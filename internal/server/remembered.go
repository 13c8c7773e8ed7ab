package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// recoveredShownFor is how long status tells of rules that came from probers.
const recoveredShownFor = 24 * time.Hour

// debriefing is how a restored cluster learns what was excluded, paused or slowed after its backup.
type debriefing struct {
	// done has, by vantage point, the nonce of the process that has told all.
	done sync.Map
	// adopting lets the first of many probers with one list spare the rest their entries.
	adopting sync.Mutex
}

// debrief returns a reply that asks for more, until a prober that has had no lease since the restore has told what it remembers.
func (s *Server) debrief(ctx context.Context, sh *shardReplica, req *probe.SyncRequest) (*probe.SyncReply, error) {
	restore := s.replicas.restore()
	if restore == 0 || !req.Remembers {
		return nil, nil
	}
	nonce, _ := s.debriefing.done.Load(req.VP)
	done := nonce == req.Process.Nonce
	sh.read(func() {
		vp := sh.state.VP(req.VP)
		done = done || vp != nil && vp.Lease.Restore == restore
	})
	if done {
		return nil, nil
	}
	ask := &probe.SyncReply{Nonce: req.Process.Nonce, Call: req.Call, WantRemembered: 1}
	if req.Remembered == nil {
		return ask, nil
	}
	if err := s.adopt(ctx, req.VP, req.Remembered); err != nil {
		return nil, err
	}
	if ask.WantRemembered = req.Remembered.Next; ask.WantRemembered > 0 {
		return ask, nil
	}
	s.debriefing.done.Store(req.VP, req.Process.Nonce)
	return nil, nil
}

// adopt returns once this server's own catalog has what it should of a page.
func (s *Server) adopt(ctx context.Context, from route.VP, page *probe.Remembered) error {
	rules, _, err := s.rules(ctx)
	if err != nil || len(s.forgotten(rules, from, page)) == 0 {
		return err
	}
	s.debriefing.adopting.Lock()
	defer s.debriefing.adopting.Unlock()
	s.replicas.Catalog(func(c *catalog.State) { rules = c.Rules() })
	changes := s.forgotten(rules, from, page)
	if len(changes) == 0 {
		return nil
	}
	for _, change := range changes {
		if _, err := s.Commit(ctx, &catalog.Entry{Rules: change}); err != nil {
			return err
		}
		if list := change.Remembered; list != nil {
			s.cfg.Log.Warn("a prober remembers exclusions that the backup lacked, and they are in force again", "vp", from, "networks", len(list.Excluded), "first", list.Excluded[0])
		} else {
			s.cfg.Log.Warn("a prober remembers a pause or a lower budget that the backup lacked, and it is in force again", "vp", from)
		}
	}
	_, _, err = s.rules(ctx)
	return err
}

// forgotten returns the changes that give the rules what they lack of a page.
func (s *Server) forgotten(rules *catalog.Rules, from route.VP, page *probe.Remembered) (changes []*catalog.RuleChange) {
	changes = rules.Restraining(from, page.Restraints, s.cfg.Budget)
	if lacking := rules.Lacking(page); len(lacking) > 0 {
		changes = append(changes, &catalog.RuleChange{At: s.replicas.Now(), Remembered: &probe.Remembered{At: page.At, Excluded: lacking}})
	}
	return changes
}

// recoveredRules returns what status has to say of them.
func recoveredRules(rules *catalog.Rules, now route.Time) (problems []string) {
	if rules.Recovered > 0 && now.Sub(rules.RecoveredAt) <= recoveredShownFor {
		problems = append(problems, fmt.Sprintf("The backup lacked %d of the exclusions that the probers remember. They are in force again: check `changewatch exclusions`.", rules.Recovered))
	}
	if rules.RestrainedAt != 0 && now.Sub(rules.RestrainedAt) <= recoveredShownFor {
		problems = append(problems, "The backup lacked pauses or lower budgets that the probers remember. They are in force again, until you resume or set a budget: check `changewatch vantage-points`.")
	}
	return problems
}
