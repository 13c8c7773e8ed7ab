package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// A backup is a zstd stream: a backupHeader, each shard, and the catalog.
type backupHeader struct {
	Magic   string `cbor:"1,keyasint"`
	Format  int    `cbor:"2,keyasint"`
	Shards  int    `cbor:"4,keyasint"`
	Lineage uint64 `cbor:"5,keyasint,omitempty"`
	// Losses are those that were accepted, since the data still lacks what they cost.
	Losses []roster.Loss `cbor:"6,keyasint,omitempty"`
	// Version, Replicas and FirstShards are as in the roster.
	Version     int           `cbor:"7,keyasint,omitempty"`
	Replicas    int           `cbor:"8,keyasint,omitempty"`
	FirstShards int           `cbor:"9,keyasint,omitempty"`
	Source      roster.Source `cbor:"10,keyasint,omitzero"`
}

const (
	backupMagic = "changewatch backup"
	// backupReadLimit is how long a backup waits for each group. It outlasts an election, and a quick restart.
	backupReadLimit = 15 * time.Second
	backupRetry     = 100 * time.Millisecond
	// BackupSkew is the most by which a backup's catalog is newer than its shards.
	BackupSkew = 5 * time.Second
)

func backupOrder(shards int) (ids []GroupID) {
	for i := range shards {
		ids = append(ids, Shard(i))
	}
	return append(ids, Catalog)
}

// Backup writes the whole cluster's data while it runs. It holds everything acknowledged before the call,
// and nothing from after it began to write, however long that takes.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	lineage, known := n.Lineage()
	if !known {
		return errors.New("this server has not joined a cluster yet")
	}
	stills, err := n.stillsOfOneMoment(ctx)
	if err != nil {
		return err
	}
	defer releaseAll(stills)
	status := n.Status()
	if n.life.Err() != nil {
		return ErrStopped // the status of a stopped server has no losses
	}
	header := backupHeader{Shards: len(stills) - 1, Lineage: lineage, Losses: status.Losses, Version: n.Version(), Replicas: status.Replicas, FirstShards: n.FirstShards()}
	header.Source = roster.Source{Cluster: status.Cluster, Servers: n.Names()}
	return writeBackup(w, header, func(id GroupID, out io.Writer) error {
		defer stills[id].release()
		return stills[id].write(out)
	})
}

// A still is a group as it was at one moment, here or at another server. It may be written once, and released often.
type still struct {
	write   func(io.Writer) error
	release func()
}

func releaseAll(stills []*still) {
	for _, s := range stills {
		if s != nil {
			s.release()
		}
	}
}

// stillsOfOneMoment begins again if some group kept it waiting, as in an election, or if shards were added. Each attempt may take longer than the last.
func (n *Node) stillsOfOneMoment(ctx context.Context) ([]*still, error) {
	for limit := time.Second; limit <= BackupSkew; limit += time.Second {
		began := time.Now()
		stills, err := n.stills(ctx)
		if err == nil && time.Since(began) < limit && len(stills) == n.Shards()+1 {
			return stills, nil
		}
		if releaseAll(stills); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the shards and the catalog could not all be read within %v: try again", BackupSkew)
}

// stills takes the catalog last, so that it knows every event and edit that a shard refers to.
func (n *Node) stills(ctx context.Context) ([]*still, error) {
	stills := make([]*still, n.Shards()+1)
	take := func(id GroupID) (err error) {
		if stills[id], err = n.Group(id).stillAnywhere(ctx); err != nil {
			return fmt.Errorf("backing up %v: %w", id, err)
		}
		return nil
	}
	var shards errgroup.Group
	for i := range len(stills) - 1 {
		shards.Go(func() error { return take(Shard(i)) })
	}
	if err := shards.Wait(); err != nil {
		return stills, err
	}
	return stills, take(Catalog)
}

// stillAnywhere takes the group from here, or else from its leader. The one that seems to lead may have just died.
func (g *Group) stillAnywhere(ctx context.Context) (*still, error) {
	for began := time.Now(); ; time.Sleep(backupRetry) {
		if s, err := g.stillHere(ctx); !errors.Is(err, ErrNotHosted) {
			return s, err
		}
		if s, err := g.stillAtLeader(ctx); err == nil || ctx.Err() != nil || time.Since(began) > backupReadLimit {
			return s, err
		}
	}
}

func writeBackup(w io.Writer, header backupHeader, writeGroup func(GroupID, io.Writer) error) error {
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	header.Magic, header.Format = backupMagic, store.Format
	if err := store.WriteFrame(out, store.Encode(header)); err != nil {
		return err
	}
	for _, id := range backupOrder(header.Shards) {
		if err := writeGroup(id, out); err != nil {
			return fmt.Errorf("backing up %v: %w", id, err)
		}
	}
	return out.Close()
}

func (g *Group) stillHere(ctx context.Context) (*still, error) {
	ctx, cancel := context.WithTimeout(ctx, backupReadLimit)
	defer cancel()
	if err := g.Read(ctx); errors.Is(err, context.DeadlineExceeded) {
		return nil, errors.New("it has no majority that this server can reach, or is still catching up here")
	} else if err != nil {
		return nil, err
	}
	g.RLock()
	defer g.RUnlock()
	if g.Receded() {
		return nil, errors.New("its copy here is being replaced: try again")
	}
	rows, applied := g.applier.State()
	view := g.node.disk.View()
	return &still{func(w io.Writer) error { return rows.Backup(w, view, applied) }, sync.OnceFunc(view.Close)}, nil
}

// stillAtLeader has the leader answer once it has a still, and send that only once the request's body ends.
// Streams that were sent before their turn would fill the connection's window, and stop the one that is being read.
func (g *Group) stillAtLeader(ctx context.Context) (*still, error) {
	leader, ok := g.Leader()
	if !ok {
		return nil, errors.New("it has no leader")
	}
	ctx, cancel := context.WithCancel(ctx)
	wait, turn := io.Pipe()
	context.AfterFunc(ctx, func() { turn.CloseWithError(ctx.Err()) })
	body, err := g.node.call(ctx, bulkTraffic, g.node.way(leader), leader, http.MethodPost, fmt.Sprintf("%s/%d", backupPath, g.id), wait)
	if err != nil {
		cancel()
		return nil, err
	}
	write := func(w io.Writer) error {
		_ = turn.Close() // never fails
		_, err := io.Copy(w, body)
		return err
	}
	return &still{write, func() { cancel(); _ = body.Close() }}, nil
}

func (n *Node) serveBackup(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.Atoi(r.PathValue("group"))
	if err != nil || id < 0 || id > n.Shards() {
		http.NotFound(w, r)
		return
	}
	if err := n.groups.At(id).sendBackup(w, r); err != nil {
		if r.Context().Err() == nil {
			n.cfg.Log.Warn("could not send a backup", "group", GroupID(id), "error", err)
		}
		panic(http.ErrAbortHandler) // so that the part sent is not taken for the whole
	}
}

func (g *Group) sendBackup(w http.ResponseWriter, r *http.Request) error {
	s, err := g.stillHere(r.Context())
	if err != nil {
		return err
	}
	defer s.release()
	defer context.AfterFunc(g.node.life, func() { _ = r.Body.Close() })() // to end the wait
	if err := http.NewResponseController(w).Flush(); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return err
	}
	return s.write(w)
}
