package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/replica/store"
)

// A backup is a zstd stream: a backupHeader, each shard, and the catalog last, so that it knows
// every event that a shard refers to.
type backupHeader struct {
	Magic   string `cbor:"1,keyasint"`
	Format  int    `cbor:"2,keyasint"`
	Shards  int    `cbor:"4,keyasint"`
	Lineage uint64 `cbor:"5,keyasint,omitempty"`
}

const (
	backupMagic = "changewatch backup"
	// backupReadLimit is how long a backup waits for each group. It outlasts an election, and a quick restart.
	backupReadLimit = 15 * time.Second
	backupRetry     = 100 * time.Millisecond
)

func backupOrder(shards int) (ids []GroupID) {
	for i := range shards {
		ids = append(ids, Shard(i))
	}
	return append(ids, Catalog)
}

// Backup writes the whole cluster's data while it runs. It holds everything acknowledged before the call.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	lineage, known := n.Lineage()
	if !known {
		return errors.New("this server has not joined a cluster yet")
	}
	return writeBackup(w, n.cfg.Shards, lineage, func(id GroupID, out io.Writer) error {
		return n.groups[id].backupAnywhere(ctx, out)
	})
}

// backupAnywhere writes the group from here, or else from its leader. The one that seems to lead may have just died.
func (g *Group) backupAnywhere(ctx context.Context, w io.Writer) error {
	for began := time.Now(); ; time.Sleep(backupRetry) {
		if err := g.backup(ctx, w); !errors.Is(err, ErrNotHosted) {
			return err
		}
		written, err := g.fetchBackup(ctx, w)
		if err == nil || written > 0 || ctx.Err() != nil || time.Since(began) > backupReadLimit {
			return err
		}
	}
}

func writeBackup(w io.Writer, shards int, lineage uint64, writeGroup func(GroupID, io.Writer) error) error {
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	header := backupHeader{backupMagic, store.Format, shards, lineage}
	if err := store.WriteFrame(out, store.Encode(header)); err != nil {
		return err
	}
	for _, id := range backupOrder(shards) {
		if err := writeGroup(id, out); err != nil {
			return fmt.Errorf("backing up %v: %w", id, err)
		}
	}
	return out.Close()
}

func (g *Group) backup(ctx context.Context, w io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, backupReadLimit)
	defer cancel()
	if err := g.Read(ctx); errors.Is(err, context.DeadlineExceeded) {
		return errors.New("it has no majority that this server can reach, or is still catching up here")
	} else if err != nil {
		return err
	}
	g.RLock()
	rows, applied := g.applier.State()
	view := g.node.disk.View()
	g.RUnlock()
	defer view.Close()
	return rows.Backup(w, view, applied)
}

func (g *Group) fetchBackup(ctx context.Context, w io.Writer) (written int64, err error) {
	leader, ok := g.Leader()
	if !ok {
		return 0, errors.New("it has no leader")
	}
	body, err := g.node.call(ctx, bulkTraffic, g.node.way(leader), leader, http.MethodGet, fmt.Sprintf("%s/%d", backupPath, g.id), nil)
	if err != nil {
		return 0, err
	}
	written, err = io.Copy(w, body)
	return written, errors.Join(err, body.Close())
}

func (n *Node) serveBackup(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.Atoi(r.PathValue("group"))
	if err != nil || id < 0 || id >= len(n.groups) {
		http.NotFound(w, r)
		return
	}
	if err := n.groups[id].backup(r.Context(), w); err != nil {
		n.cfg.Log.Warn("could not send a backup", "group", GroupID(id), "error", err)
		panic(http.ErrAbortHandler) // so that the part sent is not taken for the whole
	}
}
