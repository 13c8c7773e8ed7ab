package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
)

const awaitEdit link.Method[awaitedEdit, route.Time] = PeerPath + "AwaitEdit"

const (
	editPoll = 2 * time.Millisecond
	// Edits that all shards have are kept for a while, up to a size. The shards of a salvage may lag behind its catalog.
	editsKeptFor, editsKeptSize = time.Hour, 1 << 20
	// mostUndone bounds the size of the edits that pile up while a shard is down.
	mostUndone = 4 * editsKeptSize
)

// commit makes a client's write, and acknowledges it once every later read will show it.
func (s *Server) commit(ctx context.Context, e *catalog.Entry) (*api.Ack, error) {
	var size int
	if e.Listing != nil {
		s.replicas.Catalog(func(c *catalog.State) { size = sizeOf(c.Edits()) })
	}
	if size > mostUndone {
		return nil, unavailable("too many changes of destinations are waiting for some shard: see `changewatch status`")
	}
	shards, err := s.place(ctx, concerned(e)...)
	if err != nil {
		return nil, err
	}
	out, err := s.Commit(ctx, e)
	if err != nil {
		return nil, err
	}
	for _, warning := range out.Warnings {
		s.cfg.Log.Warn("changed destinations", "warning", warning)
	}
	if out.Edit != 0 && !listsync.Hurried(ctx) {
		err := cmp.Or(s.awaitShards(ctx, out.Span), s.awaitEdit(ctx, out.Edit, slices.Collect(maps.Values(shards))))
		if err == nil && e.Listing != nil && len(shards) > 0 {
			err = s.awaitOtherShards(ctx, out.Edit)
		}
		if err != nil {
			return nil, unavailable("%w, and a shard will take it up once it can: %w", listsync.ErrSaved, err)
		}
	}
	return &api.Ack{AsOf: wire.Stamp(s.replicas.Now()), Warnings: out.Warnings}, nil
}

// concerned returns the vantage points that an entry's edit is for, or none if it is for all.
func concerned(e *catalog.Entry) []route.VP {
	switch {
	case e.Listing != nil:
		return e.Listing.VPs
	case e.Edit != nil:
		return slices.Concat(e.Edit.AddVPs, e.Edit.RemoveVPs)
	}
	return nil
}

// awaitOtherShards waits until each shard has done its own changes of destinations, up to a number. A call for some vantage points
// may move a target at others, or find that an earlier attempt has. A shard that is down is no hindrance if it is known to have them.
func (s *Server) awaitOtherShards(ctx context.Context, upTo uint64) error {
	var edits []*edit.Edit
	if _, err := s.ReadCatalog(ctx, func(c *catalog.State) { edits = c.Edits() }); err != nil {
		return err
	}
	var ofAll uint64
	ofVP, ofShard := map[route.VP]uint64{}, map[int]uint64{}
	for _, e := range edits {
		if e.Number > upTo || len(e.Add)+len(e.Remove) == 0 {
			continue
		}
		if len(e.VPs) == 0 {
			ofAll = e.Number
		}
		for _, vp := range e.VPs {
			ofVP[vp] = e.Number
		}
	}
	for vp, number := range ofVP {
		index := s.ShardOf(vp)
		ofShard[index] = max(ofShard[index], number)
	}
	var group errgroup.Group
	for index, sh := range s.replicas.shards.All()[:s.replicas.Shards()] {
		var done uint64
		sh.read(func() { done = sh.state.Edited() })
		if due := max(ofAll, ofShard[index]); done < due {
			group.Go(func() error { return s.awaitEdit(ctx, due, []int{index}) })
		}
	}
	return group.Wait()
}

func sizeOf(edits []*edit.Edit) (size int) {
	for _, e := range edits {
		size += e.Size()
	}
	return size
}

type awaitedEdit struct {
	Shard  int    `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
}

// awaitEdit waits until an edit is done in some shards, or with none in all.
func (s *Server) awaitEdit(ctx context.Context, number uint64, shards []int) error {
	var group errgroup.Group
	for index, sh := range s.replicas.shards.All()[:s.replicas.Shards()] {
		if len(shards) > 0 && !slices.Contains(shards, index) {
			continue
		}
		group.Go(func() error {
			at, err := callLeader(ctx, s, &sh.member, awaitEdit, s.awaitEditHere, &awaitedEdit{index, number})
			if err == nil {
				s.replicas.witness(*at)
			}
			return err
		})
	}
	return group.Wait()
}

func (s *Server) awaitEditHere(ctx context.Context, req *awaitedEdit) (*route.Time, error) {
	l, err := s.leaderOfShard(req.Shard)
	if err != nil {
		return nil, err
	}
	if _, err := s.replicas.FreshCatalog(ctx); err != nil {
		return nil, err
	}
	err = l.awaitEdit(ctx, req.Number)
	return new(s.replicas.Now()), err
}

// awaitEdit hurries rounds along until the shard has done an edit, which the local catalog must have.
func (l *leader) awaitEdit(ctx context.Context, number uint64) error {
	for t := l.shard.term.Load(); t.live(); {
		var done bool
		if l.shard.read(func() { done = l.shard.state.Edited() >= number }); done {
			return nil
		}
		l.hurry.raise()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(editPoll):
		}
	}
	return l.shard.notLeader()
}

// clearance returns a lead.Config.Cleared that keeps each edit behind the writes that were in line when it was first seen.
// Otherwise an import that was given up could land after the removal that followed it.
func (l *line) clearance() func(latest uint64) uint64 {
	var cleared, waiting uint64
	var ahead context.Context
	return func(latest uint64) uint64 {
		if waiting == cleared {
			l.mu.Lock()
			waiting, ahead = latest, l.last
			l.mu.Unlock()
		}
		if ahead == nil || ahead.Err() != nil {
			cleared = waiting
		}
		return cleared
	}
}

// spareEdits says that at some time every shard had done the edits up to a number.
type spareEdits struct {
	upTo uint64
	at   time.Time
}

// forgetEdits frees the edits that are no longer worth keeping, once every shard has had them for so long that any backup
// with this catalog has them too. It returns those that are still waiting, for the next call.
func (s *Server) forgetEdits(ctx context.Context, waiting []spareEdits) []spareEdits {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	var edits []*edit.Edit
	s.replicas.Catalog(func(c *catalog.State) { edits = c.Edits() })
	upTo := lastSpare(edits, s.replicas.Now())
	if upTo != 0 && (len(waiting) == 0 || upTo > waiting[len(waiting)-1].upTo) && s.awaitEdit(ctx, upTo, nil) == nil {
		waiting = append(waiting, spareEdits{upTo, time.Now()})
	}
	for len(waiting) > 0 && time.Since(waiting[0].at) > replica.BackupSkew {
		e := &catalog.Entry{ForgetEdits: waiting[0].upTo, KeepRemovals: true}
		if _, err := s.Commit(ctx, e); err != nil {
			break
		}
		waiting = waiting[1:]
	}
	return waiting
}

// lastSpare returns the number of the last edit that need not be kept for a salvage, or zero. A number tells the edit's time.
func lastSpare(edits []*edit.Edit, now route.Time) uint64 {
	size := 0
	for _, e := range slices.Backward(edits) {
		if size += e.Size(); size > editsKeptSize || now.Sub(route.Time(e.Number)) > editsKeptFor {
			return e.Number
		}
	}
	return 0
}
