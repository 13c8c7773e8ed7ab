package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/limit"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// PeerPath begins the path of every call between servers, besides those under replica.Path.
// They are believed, so nobody else may be admitted to either.
const PeerPath = "/peer/v" + replica.Protocol + "/"

// The calls between servers.
const (
	forwardRead   link.Method[query.Call, query.Reply]          = PeerPath + "Read"
	commitCatalog link.Method[passed[catalog.Entry], committed] = PeerPath + "CommitCatalog"
	commitShard   link.Method[passed[shardEntry], imported]     = PeerPath + "CommitShard"
	askPlanner    link.Method[plannerQuestion, []string]        = PeerPath + "AskPlanner"
	askTrace      link.Method[traceQuestion, lead.Progress]     = PeerPath + "AskTrace"
	changeRoster  link.Method[passed[rosterChange], route.Time] = PeerPath + "ChangeRoster"
	askLeadership link.Method[struct{}, leadership]             = PeerPath + "Leadership"
)

const (
	leaderPoll = 50 * time.Millisecond
	// leaderCall bounds one call to a leader, which may have a queue of imports before it.
	leaderCall = time.Minute
	// noQuorum is what a client is told of a group, whether its call was to be answered here or passed on.
	noQuorum = "%v has no quorum that this server can reach"
)

func (s *Server) peerRoutes() {
	const most = 2 * limit.MaxBulkRequest
	forwardRead.Handle(s.mux, most, s.Answer)
	commitCatalog.Handle(s.mux, most, onOffer(s, s.commitCatalogHere))
	commitShard.Handle(s.mux, most, onOffer(s, s.commitShardHere))
	exchangeReport.Handle(s.mux, most, s.exchangeHere)
	pushCounts.Handle(s.mux, most, s.pushCountsHere)
	readMeter.Handle(s.mux, most, s.readMeterHere)
	askPlanner.Handle(s.mux, most, s.askPlannerHere)
	askTrace.Handle(s.mux, most, s.askTraceHere)
	changeRoster.Handle(s.mux, most, onOffer(s, s.changeRosterHere))
	placeVPs.Handle(s.mux, most, s.placeHere)
	takeOffer.Handle(s.mux, most, s.takeOfferHere)
	awaitEdit.Handle(s.mux, most, s.awaitEditHere)
	askAnnounced.Handle(s.mux, most, s.announcedHere)
	askRouters.Handle(s.mux, most, s.routersHere)
	askRivals.Handle(s.mux, most, s.rivalsHere)
	askSurvey.Handle(s.mux, most, s.surveyHere)
	relaySync.Handle(s.mux, maxSyncRequest, s.sync)
	callSource.Handle(s.mux, most, s.succession.Answer)
	tellDamaged.Handle(s.mux, most, s.hearDamaged)
	askKept.Handle(s.mux, most, s.keptHere)
	askLeadership.Handle(s.mux, most, s.leadershipHere)
}

// atLeader calls try with a group's leader, and again with the next one if that refuses or is replaced.
// So try must be safe to repeat, unless its failure is final.
func atLeader[Res any](ctx context.Context, m *member, try func(ctx context.Context, leader string) (*Res, error)) (*Res, error) {
	err := unavailable(noQuorum, m.group.ID())
	for waited := time.Duration(0); waited < quorumWait; waited += leaderPoll {
		if leader, ok := m.group.Leader(); ok {
			call, cancel := m.whileLedBy(ctx, leader)
			res, failure := try(call, leader)
			abandoned := call.Err() != nil
			cancel()
			switch last, ends := errors.AsType[final](failure); {
			case failure == nil:
				return res, nil
			case ends:
				return nil, last.error
			case abandoned:
			case connect.IsWireError(failure) && connect.CodeOf(failure) != connect.CodeUnavailable, isOurs(failure):
				return nil, plain(failure)
			default:
				err = unavailable(noQuorum+": its leader, %s, did not take the call: %w", m.group.ID(), leader, failure)
			}
		}
		select {
		case <-ctx.Done():
			return nil, m.lostOr(unavailable("%v did not answer in time", m.group.ID()))
		case <-time.After(leaderPoll):
		}
	}
	return nil, m.lostOr(err)
}

// lostOr gives the deeper cause of a refusal, if the group has lost its copies.
func (m *member) lostOr(refusal error) error {
	if lost := m.group.Lost(); lost != "" {
		return unavailable("%s", lost)
	}
	return refusal
}

// whileLedBy returns a context that ends if another server comes to lead, since a paused one never answers.
func (m *member) whileLedBy(ctx context.Context, leader string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, leaderCall)
	var look func()
	look = func() {
		if now, _ := m.group.Leader(); now != leader {
			cancel()
		} else if ctx.Err() == nil {
			time.AfterFunc(2*leaderPoll, look)
		}
	}
	first := time.AfterFunc(2*leaderPoll, look) // most calls are over by then, and so cost no goroutine
	return ctx, func() {
		first.Stop()
		cancel()
	}
}

// isOurs reports whether err is a refusal that no other leader would take back.
func isOurs(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeFailedPrecondition || code == connect.CodeNotFound
}

// plain drops the headers of another server's refusal, which must not be passed on to a client.
func plain(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return connect.NewError(refusal.Code(), errors.New(refusal.Message()))
	}
	return err
}

// callLeader makes a call that stores nothing at a group's leader: by running here if this server leads, and else over the network.
func callLeader[Req, Res any](ctx context.Context, s *Server, m *member, method link.Method[Req, Res],
	here func(context.Context, *Req) (*Res, error), req *Req,
) (*Res, error) {
	return atLeader(ctx, m, func(ctx context.Context, leader string) (*Res, error) {
		if leader == s.cfg.Advertise {
			return here(ctx, req)
		}
		return method.Call(ctx, s.peers, leader, req)
	})
}

// onApply, if not nil, is given an entry's outcome before anyone can read what it changed.
type onApply func(outcome any)

// propose commits an entry in a term of this server's, and returns its outcome.
func propose[Outcome any](ctx context.Context, m *member, t *term, entry any, then onApply) (out Outcome, err error) {
	p, err := submit(m, t, entry, then)
	if err != nil {
		return out, err
	}
	return outcomeOf[Outcome](ctx, p)
}

// submit adds an entry to the log, in a term of this server's.
func submit(m *member, t *term, entry any, then onApply) (*replica.Proposal, error) {
	if !t.live() {
		return nil, errNotProposed
	}
	if e, ok := entry.(*shard.Entry); ok {
		e.Version = m.all.node.Version()
	}
	data, err := codec.Marshal(entry)
	if err != nil {
		return nil, err
	}
	p, err := m.group.Propose(t.number, data, then)
	if errors.Is(err, replica.ErrNotLeader) {
		return nil, errNotProposed
	} else if err != nil {
		return nil, refused("%w", err)
	}
	return p, nil
}

func outcomeOf[Outcome any](ctx context.Context, p *replica.Proposal) (out Outcome, err error) {
	outcome, err := p.Wait(ctx)
	if err != nil {
		return out, unavailable("%w", err)
	}
	return outcome.(Outcome), nil
}

// Commit adds an entry to the catalog, wherever its leader is. The leader sets its Now.
// It is applied once at most. After an error it still may be, but before any that is committed later.
func (s *Server) Commit(ctx context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	e.Guard, e.Wants = listsync.Guard(ctx), true
	out, err := writeAtLeader(ctx, s, &s.replicas.catalog.member, commitCatalog, s.commitCatalogHere, e)
	if err != nil {
		return nil, err
	}
	s.replicas.witness(out.At)
	if out.Outcome.Overtaken {
		return nil, catalog.ErrOvertaken
	}
	return &out.Outcome, nil
}

// committed has an entry's time, since a server with an empty disk passes writes on before its own logs have set its clock.
type committed struct {
	Outcome catalog.Outcome `cbor:"1,keyasint"`
	At      route.Time      `cbor:"2,keyasint"`
}

func (s *Server) commitCatalogHere(ctx context.Context, e *catalog.Entry) (*committed, error) {
	if err := s.mayAcknowledge(ctx); err != nil {
		return nil, err
	}
	m := &s.replicas.catalog.member
	t, leave, err := s.catalogWrites.enter(ctx, m)
	if err != nil {
		return nil, err
	}
	stamped := *e
	stamped.Now = s.replicas.Now()
	p, err := submit(m, t, &stamped, nil)
	if leave(); err != nil {
		return nil, err
	}
	out, err := outcomeOf[catalog.Outcome](ctx, p)
	return &committed{out, stamped.Now}, err
}

// shardEntry is an operator's entry on its way to a shard's leader.
type shardEntry struct {
	Shard int         `cbor:"1,keyasint"`
	Entry shard.Entry `cbor:"2,keyasint"`
}

// imported is the part of a shard.Outcome that a client hears of.
type imported struct {
	Stored  int                  `cbor:"1,keyasint,omitempty"`
	Skipped map[shard.Reason]int `cbor:"2,keyasint,omitempty"`
	At      route.Time           `cbor:"4,keyasint"`
	// Wait says how busy the leader is.
	Wait time.Duration `cbor:"5,keyasint,omitempty"`
}

func (s *Server) commitToShard(ctx context.Context, index int, e shard.Entry) (*imported, error) {
	out, err := writeAtLeader(ctx, s, &s.replicas.shards.At(index).member, commitShard, s.commitShardHere, &shardEntry{index, e})
	if err == nil {
		s.replicas.witness(out.At)
	}
	return out, err
}

func (s *Server) commitShardHere(ctx context.Context, req *shardEntry) (*imported, error) {
	l, err := s.leaderOfShard(req.Shard)
	if err != nil {
		return nil, err
	}
	if err := l.checkRoomFor(&req.Entry); err != nil {
		return nil, err
	}
	// A removal that came first must not land on top of this. Later edits wait for the line, so this wait must come before it.
	var edited uint64
	if _, err := s.ReadCatalog(ctx, func(c *catalog.State) { edited = max(c.LastEdit(), c.ForgottenEdits()) }); err != nil {
		return nil, err
	}
	if err := l.awaitEdit(ctx, edited); err != nil {
		return nil, err
	}
	// One at a time, so that a round of results never waits behind more than one import.
	t, leave, err := l.writes.enter(ctx, &l.shard.member)
	if err != nil {
		return nil, err
	}
	defer leave()
	// Any entry may end a day, and a shard without a prober hears of retention in no other way.
	stamped := req.Entry
	if err := l.recall(&stamped); err != nil {
		return nil, err
	}
	s.replicas.Catalog(func(c *catalog.State) { stamped.RetainDays = s.daysToKeep(c) })
	stamped.Now = s.replicas.Now()
	out, err := propose[shard.Outcome](ctx, &l.shard.member, t, &stamped, nil)
	if out.Refused != nil {
		return nil, refused("%w", out.Refused)
	}
	return &imported{out.Stored, out.Skipped, stamped.Now, s.door.Wait()}, err
}
