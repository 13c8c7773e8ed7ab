package replica

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// A backup is a zstd stream: a backupHeader, each shard, and the catalog last, so that it knows
// every event that a shard refers to.
type backupHeader struct {
	Magic  string `cbor:"1,keyasint"`
	Format int    `cbor:"2,keyasint"`
	// Cluster is the id of any cluster restored from this backup, so old servers cannot join it.
	Cluster uint64 `cbor:"3,keyasint"`
	Shards  int    `cbor:"4,keyasint"`
}

const backupMagic = "changewatch backup"

func backupOrder(shards int) (ids []GroupID) {
	for i := range shards {
		ids = append(ids, Shard(i))
	}
	return append(ids, Catalog)
}

// Backup writes the whole cluster's data while it runs. It holds everything acknowledged before the call.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	header := backupHeader{backupMagic, store.Format, rand.Uint64() | 1, n.cfg.Shards}
	if err := store.WriteFrame(out, store.Encode(header)); err != nil {
		return err
	}
	for _, id := range backupOrder(n.cfg.Shards) {
		g := n.groups[id]
		if err = g.backup(ctx, out); errors.Is(err, ErrNotHosted) {
			err = g.fetchBackup(ctx, out)
		}
		if err != nil {
			return fmt.Errorf("backing up %v: %w", id, err)
		}
	}
	return out.Close()
}

func (g *Group) backup(ctx context.Context, w io.Writer) error {
	if err := g.Read(ctx); err != nil {
		return err
	}
	g.RLock()
	rows, applied := g.applier.State()
	view := g.node.disk.View()
	g.RUnlock()
	defer view.Close()
	return rows.Backup(w, view, applied)
}

func (g *Group) fetchBackup(ctx context.Context, w io.Writer) error {
	leader, ok := g.Leader()
	if !ok {
		return errors.New("it has no leader")
	}
	body, err := g.node.call(ctx, leader, http.MethodGet, fmt.Sprintf("%s/%d", backupPath, g.id), nil)
	if err != nil {
		return err
	}
	_, err = io.Copy(w, body)
	return errors.Join(err, body.Close())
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

// Restore fills cfg.Dir, which must not exist or be empty, from a backup. That founds a new cluster of cfg.Peers.
// The other servers may start empty, or be restored from the same backup with the same Peers.
// Shards may be zero; the cluster has as many as the backup.
func Restore(cfg Config, backup io.Reader) error {
	in, err := zstd.NewReader(backup, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer in.Close()
	from := bufio.NewReader(in)
	header, err := readBackupHeader(from)
	if err != nil {
		return err
	}
	if cfg.Shards = cmp.Or(cfg.Shards, header.Shards); cfg.Shards != header.Shards {
		return fmt.Errorf("the backup has %d shards, not %d", header.Shards, cfg.Shards)
	}
	if cfg, err = cfg.withDefaults(); err != nil {
		return err
	}
	if _, ok := cfg.Peers[cfg.Name]; !ok {
		return fmt.Errorf("the list of servers lacks this one, %q", cfg.Name)
	}
	founders, err := roster.New(cfg.Peers, cfg.Shards, cfg.Replicas)
	if err != nil {
		return err
	}
	if names, _ := cfg.FS.List(cfg.Dir); len(names) > 0 { // any other trouble shows when it is opened
		return fmt.Errorf("%s is not empty: restore into a new directory", cfg.Dir)
	}
	return restoreInto(cfg, from, &roster.Genesis{Cluster: header.Cluster, Roster: founders, Restored: true})
}

func readBackupHeader(from io.Reader) (header backupHeader, err error) {
	frame, err := store.ReadFrame(from)
	if err == nil {
		err = codec.Unmarshal(frame, &header)
	}
	if err != nil || header.Magic != backupMagic {
		return header, errors.Join(errors.New("this is not a Changewatch backup"), err)
	}
	if header.Format != store.Format {
		return header, fmt.Errorf("the backup has format %d, and this build reads format %d", header.Format, store.Format)
	}
	return header, nil
}

func restoreInto(cfg Config, from io.Reader, genesis *roster.Genesis) error {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	d, err := disk.Open(cfg.FS, cfg.Dir, cfg.Log, fail)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- errors.Join(restoreGroups(d, from, cfg.Name, genesis), d.Close()) }()
	select {
	case err = <-done:
	case <-failed.Done():
		err = context.Cause(failed)
	}
	if err != nil {
		return fmt.Errorf("%w; delete %s before trying again", err, cfg.Dir)
	}
	return nil
}

func restoreGroups(d store.Disk, from io.Reader, name string, genesis *roster.Genesis) error {
	mark := func(s store.Server) error {
		batch := d.Batch()
		s.Write(batch)
		return batch.Commit(true)
	}
	if err := mark(store.Server{Name: name, Restoring: true}); err != nil {
		return err
	}
	for _, id := range backupOrder(len(genesis.Roster.Places) - 1) {
		if err := store.Restore(from, d, id, genesis.Members(id)); err != nil {
			return fmt.Errorf("restoring %v: %w", id, err)
		}
	}
	return mark(store.Server{Name: name, Genesis: genesis})
}
