package replica

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Examiner knows what the groups of a salvage hold. It is shown the shards, and then the catalog.
type Examiner interface {
	// Examine may replay a group into a machine. If it returns an error, the group is left out.
	Examine(id GroupID, replay func(kv.Machine) error) error
	// StandIn returns the only entry of a catalog that takes the place of a lost one.
	StandIn() []byte
}

// Salvage makes a backup from the directory of a stopped server, for when a majority is lost for good.
// It lacks whatever only the others had, and changes nothing. A group that the server has no whole copy of
// is left empty, with a warning. Of cfg it needs only Dir. Without an Examiner it needs the catalog.
func Salvage(cfg Config, w io.Writer) error {
	cfg = cfg.withDefaults()
	if found, err := pebble.Peek(cfg.Dir, cfg.FS); err != nil || !found.Exists {
		return errors.Join(fmt.Errorf("%s holds no server's data", cfg.Dir), err)
	}
	return withDisk(cfg, disk.OpenToRead, func(d *disk.Disk) error {
		s := salvage{cfg: cfg, view: store.WithSpares(d.View())}
		defer s.view.Close()
		server, err := store.ReadServer(s.view)
		if err != nil {
			return err
		}
		if server == nil || server.Genesis == nil {
			return fmt.Errorf("the server of %s never joined a cluster", cfg.Dir)
		}
		return writeBackup(w, len(server.Genesis.Roster.Places)-1, server.Genesis.Lineage, s.write)
	})
}

type salvage struct {
	cfg  Config
	view store.View
	// saved is set once a group has been written whole.
	saved bool
}

func (s *salvage) write(id GroupID, out io.Writer) error {
	err := store.Salvage(io.Discard, s.view, id) // what is written cannot be taken back
	if err != nil && !errors.Is(err, store.ErrNoCopy) && !errors.Is(err, store.ErrRowsAhead) && !disk.IsDamage(err) {
		return err
	}
	if err == nil && s.cfg.Examiner != nil {
		err = s.cfg.Examiner.Examine(id, func(m kv.Machine) error { return store.Replay(m, s.view, id) })
	}
	switch {
	case err == nil:
		s.saved = true
		return store.Salvage(out, s.view, id)
	case id != Catalog:
		s.cfg.Log.Warn("the backup lacks a shard, with all its vantage points' routes and history; another survivor may have it", "group", id, "cause", err)
		return store.BackupAfresh(out, id)
	case s.cfg.Examiner == nil || !s.saved:
		return err
	}
	s.cfg.Log.Warn("the backup lacks the catalog, with all events, exclusions, budgets, labels, tokens and the list for new vantage points; another survivor may have it. "+
		"The restored cluster is paused: set exclusions and budgets again before you resume", "cause", err)
	return store.BackupAfresh(out, id, s.cfg.Examiner.StandIn())
}
