package server

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/wire"
)

type rosterChange struct {
	Address string `cbor:"1,keyasint"`
	Remove  bool   `cbor:"2,keyasint,omitempty"`
	// Lost, in place of those, are shards whose loss is accepted.
	Lost []replica.GroupID `cbor:"3,keyasint,omitempty"`
	// Shards, in place of those, is how many there are to be.
	Shards int `cbor:"4,keyasint,omitempty"`
}

// AddServer adds a server to the cluster.
func (s *Server) AddServer(ctx context.Context, req *api.AddServerRequest) (*api.Ack, error) {
	if err := errors.Join(checkAddress(req.GetAddress()), s.cfg.mayServe(req.GetAddress())); err != nil {
		return nil, invalid("%w", err)
	}
	if name := s.serverAt(ctx, req.GetAddress()); name != req.GetAddress() {
		return nil, invalid("the server at %s is called %s: a server is added once, under the address that it advertises", req.GetAddress(), name)
	}
	if err := s.checkGrowth(ctx, req.GetAddress()); err != nil {
		return nil, err
	}
	return s.changeRoster(ctx, &rosterChange{Address: req.GetAddress()})
}

// RemoveServer moves every shard off a server, and then forgets it.
func (s *Server) RemoveServer(ctx context.Context, req *api.RemoveServerRequest) (*api.Ack, error) {
	return s.changeRoster(ctx, &rosterChange{Address: req.GetAddress(), Remove: true})
}

// SetShards adds shards until there are so many.
func (s *Server) SetShards(ctx context.Context, req *api.SetShardsRequest) (*api.Ack, error) {
	if err := replica.CheckShards(int(req.GetShards())); err != nil {
		return nil, invalid("%w", err)
	}
	return s.changeRoster(ctx, &rosterChange{Shards: int(req.GetShards())})
}

// AcceptLoss lets shards go on without the data that they have lost.
func (s *Server) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.Ack, error) {
	var change rosterChange
	for _, index := range slices.Compact(slices.Sorted(slices.Values(req.GetShards()))) {
		if int(index) >= s.replicas.Shards() {
			return nil, invalid("there is no shard %d: they are numbered 0 to %d", index, s.replicas.Shards()-1)
		}
		change.Lost = append(change.Lost, replica.Shard(int(index)))
	}
	if change.Lost == nil {
		return nil, invalid("name the shards whose loss is accepted, as `changewatch status` gives them")
	}
	return s.changeRoster(ctx, &change)
}

func (s *Server) changeRoster(ctx context.Context, change *rosterChange) (*api.Ack, error) {
	at, err := writeAtLeader(ctx, s, &s.replicas.catalog.member, changeRoster, s.changeRosterHere, change)
	if err != nil {
		return nil, err
	}
	return &api.Ack{AsOf: wire.Stamp(*at)}, nil
}

func (s *Server) changeRosterHere(ctx context.Context, change *rosterChange) (*route.Time, error) {
	t, leave, err := s.rosterChanges.enter(ctx, &s.replicas.catalog.member)
	if err != nil {
		return nil, err
	}
	defer leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	switch {
	case change.Lost != nil:
		err = s.Node().AcceptLoss(ctx, change.Lost, s.replicas.Now())
	case change.Shards != 0:
		err = s.Node().SetShards(ctx, change.Shards)
	case change.Remove:
		err = s.Node().RemoveServer(ctx, change.Address)
	default:
		err = s.Node().AddServer(ctx, change.Address, s.peers.URL(change.Address, ""))
	}
	switch {
	case err == nil:
		return new(s.replicas.Now()), nil
	case errors.Is(err, replica.ErrNotLeader):
		return nil, errNotProposed
	case errors.Is(err, replica.ErrUnknown), errors.Is(err, replica.ErrStopped), ctx.Err() != nil:
		return nil, unavailable("%w", err)
	}
	return nil, refused("%w", err)
}

// Backup sends everything that was acknowledged before the call.
func (s *Server) Backup(ctx context.Context, _ *api.BackupRequest, out *connect.ServerStream[api.BackupChunk]) error {
	for began := time.Now(); ; time.Sleep(leaderPoll) {
		err := s.Ready(ctx)
		if err == nil {
			break
		}
		if ctx.Err() != nil || time.Since(began) > backupWait {
			return err
		}
	}
	w := bufio.NewWriterSize(chunks{out}, backupChunk)
	if err := s.Node().Backup(ctx, w); err != nil {
		return unavailable("%w", err)
	}
	return w.Flush()
}

const (
	backupChunk = 1 << 20
	// backupWait is how long a backup waits for every shard to answer. It outlasts an election, and a quick restart.
	backupWait = 15 * time.Second
)

type chunks struct {
	out *connect.ServerStream[api.BackupChunk]
}

func (c chunks) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, backupChunk) {
		if err := c.out.Send(&api.BackupChunk{Data: data}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// RestoredAs returns the cluster's id if it began from a backup, and otherwise zero.
func (s *Server) RestoredAs() uint64 { return s.replicas.restore() }

// Restore fills the empty directory cfg.Dir from a backup, which founds a new cluster of cfg.Peers.
func Restore(cfg Config, backup io.Reader) error {
	shards := cfg.Shards
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	cfg.Shards = shards // zero leaves it to the backup
	restoring := cfg.replicaConfig()
	restoring.NewLineage = auth.NewLineage(cfg.key)
	return replica.Restore(restoring, backup)
}
