package replica

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Restore fills cfg.Dir, which must not exist or be empty, from a backup. That founds a new cluster of cfg.Peers.
// Each restore makes another cluster, so the other servers must start empty.
// Shards and Replicas may be zero; the cluster has as many as the backup.
func Restore(cfg Config, backup io.Reader) error {
	// It is never closed, since it may still be read after the disk has failed. At this concurrency it holds only memory.
	in, err := zstd.NewReader(backup, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	from := bufio.NewReader(in)
	header, err := readBackupHeader(from)
	if err != nil {
		return err
	}
	if cfg.Shards = cmp.Or(cfg.Shards, header.Shards); cfg.Shards != header.Shards {
		return fmt.Errorf("the backup has %d shards, not %d", header.Shards, cfg.Shards)
	}
	if err := CheckShards(cfg.Shards); err != nil {
		return err
	}
	cfg = cfg.withDefaults()
	if err := core.CheckVersion("the backup", header.Version, cfg.LatestVersion); err != nil {
		return err
	}
	if _, ok := cfg.Peers[cfg.Name]; !ok {
		return fmt.Errorf("the list of servers lacks this one, %q", cfg.Name)
	}
	founders, err := roster.New(cfg.Peers, cfg.Shards, cmp.Or(cfg.Replicas, header.Replicas))
	if err != nil {
		return err
	}
	founders.Version, founders.GrownFrom = max(header.Version, roster.OldestVersion), header.FirstShards
	for _, loss := range header.Losses {
		founders = founders.WithLoss(loss.Inherited())
	}
	if names, _ := cfg.FS.List(cfg.Dir); len(names) > 0 { // any other trouble shows when it is opened
		return fmt.Errorf("%s is not empty: restore into a new directory", cfg.Dir)
	}
	id := rand.Uint64() | 1
	genesis := &roster.Genesis{Cluster: id, Roster: founders, Restored: true, Lineage: cmp.Or(cfg.NewLineage, id), Source: header.Source}
	if cfg.KeepLineage {
		genesis.Lineage = header.Lineage
	}
	if err := disk.MarkUnfinished(cfg.FS, cfg.Dir); err != nil {
		return fmt.Errorf("%w; %s must be an empty directory that this user may write to, or one that it may make", err, cfg.Dir)
	}
	err = untilDiskFails(func(fail func(error)) error {
		d, err := disk.Open(cfg.FS, cfg.Dir, cfg.Log, fail)
		if err != nil {
			return err
		}
		return errors.Join(restoreGroups(d, from, cfg.Name, genesis), d.Close())
	})
	if err != nil {
		return fmt.Errorf("%w; delete %s before trying again", err, cfg.Dir)
	}
	return disk.MarkFinished(cfg.FS, cfg.Dir)
}

func readBackupHeader(from io.Reader) (header backupHeader, err error) {
	frame, err := store.ReadFrame(from)
	if err == nil {
		err = codec.Unmarshal(frame, &header)
	}
	if err != nil || header.Magic != backupMagic {
		return header, errors.Join(errors.New("this is not a Changewatch backup"), err)
	}
	return header, store.CheckFormat("backup", header.Format)
}

// untilDiskFails runs work on the data of a server that is not running. Once a disk has called fail, the work may never return.
func untilDiskFails(work func(fail func(error)) error) error {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	done := make(chan error, 1)
	go func() { done <- work(fail) }()
	select {
	case err := <-done:
		return err
	case <-failed.Done():
		return context.Cause(failed)
	}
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
	return mark(store.Server{Name: name, Genesis: genesis, Version: genesis.Roster.Version})
}
