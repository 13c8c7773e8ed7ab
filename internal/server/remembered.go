package server

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// recoveredShownFor is how long status tells of rules that came from probers.
const recoveredShownFor = 24 * time.Hour

// standbysAskedFor is how long after a restore the later probers of a vantage point are asked too.
const standbysAskedFor = 24 * time.Hour

type debriefed struct {
	vp    route.VP
	nonce uint64
}

// debriefing is how a restored cluster learns what was excluded, paused or slowed after its backup.
type debriefing struct {
	// done has the processes that have told all.
	done sync.Map
	// adopting lets the first of many probers with one list spare the rest their entries.
	adopting sync.Mutex
}

// debrief returns a reply that asks for more, until a prober that has had no lease since the restore has told what it remembers.
// After a vantage point's first, it hears only of what dates from before the restore. Otherwise any could stop all probing at will.
func (s *Server) debrief(ctx context.Context, sh *shardReplica, req *probe.SyncRequest) (*probe.SyncReply, error) {
	restore := s.replicas.restore()
	if restore == 0 {
		return nil, nil
	}
	var late, holds bool
	sh.read(func() {
		vp := sh.state.VP(req.VP)
		late = vp != nil && vp.Lease.Restore == restore
		holds = late && vp.Lease.HeldBy(req.Process)
	})
	if _, done := s.debriefing.done.Load(debriefed{req.VP, req.Process.Nonce}); done || holds {
		return nil, nil
	}
	restored, err := s.restoredAt(ctx, restore)
	if err != nil || !req.Remembers || late && s.replicas.Now().Sub(restored) > standbysAskedFor {
		return nil, err
	}
	ask, page := &probe.SyncReply{Nonce: req.Process.Nonce, Call: req.Call, WantRemembered: 1}, req.Remembered
	if page == nil {
		return ask, nil
	}
	first, err := s.firstMemory(ctx, restore, req.VP, page)
	if err != nil {
		return nil, err
	} else if late {
		page = page.Between(first, restored)
	}
	if err := s.adopt(ctx, req.VP, page); err != nil {
		return nil, err
	}
	if ask.WantRemembered = page.Next; ask.WantRemembered > 0 {
		return ask, nil
	}
	s.debriefing.done.Store(debriefed{req.VP, req.Process.Nonce}, true)
	return nil, nil
}

// restoredAt returns when a prober first called the restored cluster, which may be now.
func (s *Server) restoredAt(ctx context.Context, restore uint64) (at route.Time, err error) {
	at, noted := s.firstCalled(restore)
	if at == 0 {
		at = s.replicas.Now()
		_, err = s.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: restoredKey, Old: noted, New: fmt.Appendf(nil, restoredForm, restore, at)}})
	}
	return at, err
}

const restoredKey, restoredForm = "restored", "%d %d"

// firstCalled returns what this server's catalog has noted of that, or zero, and the setting.
func (s *Server) firstCalled(restore uint64) (at route.Time, noted []byte) {
	s.replicas.Catalog(func(c *catalog.State) { noted = c.Setting(restoredKey) })
	var of uint64
	if _, err := fmt.Sscanf(string(noted), restoredForm, &of, &at); err != nil || of != restore {
		return 0, noted
	}
	return at, noted
}

// firstMemory returns the dates that a vantage point's first prober to remember any has told of. If this is that one, it notes them.
// A standby may have last seen a pause that the first saw lifted.
func (s *Server) firstMemory(ctx context.Context, restore uint64, vp route.VP, page *probe.Remembered) (probe.Remembered, error) {
	var first struct {
		Restore uint64
		Dates   probe.Remembered
	}
	swap := &catalog.Swap{Key: "restored/" + string(vp)}
	s.replicas.Catalog(func(c *catalog.State) { swap.Old = c.Setting(swap.Key) })
	dates := probe.Remembered{At: page.At, Restraints: page.Restraints}
	if codec.Unmarshal(swap.Old, &first) == nil && first.Restore == restore {
		if first.Dates.At == dates.At && first.Dates.Restraints == dates.Restraints { // it may have further pages
			return probe.Remembered{}, nil
		}
		return first.Dates, nil
	}
	first.Restore, first.Dates = restore, dates
	swap.New, _ = codec.Marshal(first) // plain data always encodes
	_, err := s.Commit(ctx, &catalog.Entry{Swap: swap})
	return probe.Remembered{}, err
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
		const mostNamed = 10
		var names []string
		for _, network := range rules.Unclaimed[:min(len(rules.Unclaimed), mostNamed)] {
			names = append(names, network.String())
		}
		if more := len(rules.Unclaimed) - mostNamed; more > 0 {
			names = append(names, fmt.Sprint(more, " more"))
		}
		problems = append(problems, fmt.Sprintf("The backup lacked %d of the exclusions that the probers remember. These are in force on their word alone: %s. "+
			"A prober that was away may remember one that you have lifted: check `changewatch exclusions`.", rules.Recovered, strings.Join(names, ", ")))
	}
	if rules.RestrainedAt != 0 && now.Sub(rules.RestrainedAt) <= recoveredShownFor {
		problems = append(problems, "The backup lacked pauses or lower budgets that the probers remember. They are in force again, until you resume or set a budget: check `changewatch vantage-points`.")
	}
	return problems
}
