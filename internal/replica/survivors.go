package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// survivor is one of the directories of a salvage.
type survivor struct {
	dir  string
	disk *disk.Disk
	view store.View
	// server is nil if its record cannot be read.
	server *store.Server
}

// open refuses a directory that was named by mistake, and passes over one that is damaged beyond use if there are others.
func (s *salvage) open(dirs []string, fail func(error)) error {
	var ruined error
	for i, dir := range dirs {
		if slices.ContainsFunc(dirs[:i], func(other string) bool { return filepath.Clean(other) == filepath.Clean(dir) }) {
			return fmt.Errorf("%s is named twice", dir)
		}
		if holds, err := disk.HoldsData(s.cfg.FS, dir); !holds {
			return errors.Join(fmt.Errorf("%s holds no server's data", dir), err)
		}
		d, err := disk.OpenToRead(s.cfg.FS, dir, s.cfg.Log.With("dir", dir), fail)
		switch {
		case err == nil:
			s.survivors = append(s.survivors, &survivor{dir: dir, disk: d, view: store.WithSpares(d.View())})
		case disk.IsDamage(err):
			ruined = errors.Join(ruined, fmt.Errorf("nothing can be read of %s: %w", dir, err))
		default:
			return err
		}
	}
	if len(s.survivors) == 0 {
		return ruined
	}
	if ruined != nil {
		s.cfg.Log.Warn("a damaged directory is left out, so data that was acknowledged may be missing", "cause", ruined)
	}
	return nil
}

func (s *salvage) close() {
	for _, from := range s.survivors {
		from.view.Close()
		_ = from.disk.Close() // nothing was written
	}
}

// identify describes the cluster, and makes sure that the survivors are all of that one.
func (s *salvage) identify() (known *roster.Roster, lineage uint64, err error) {
	var unnamed error
	for _, from := range s.survivors {
		switch from.server, err = store.ReadServer(from.view); {
		case err != nil && disk.IsDamage(err):
			unnamed = errors.Join(unnamed, fmt.Errorf("%s no longer says which cluster it is of: %w", from.dir, err))
		case err != nil:
			return nil, 0, fmt.Errorf("%s: %w", from.dir, err)
		case from.server == nil || from.server.Genesis == nil:
			from.server, unnamed = nil, errors.Join(unnamed, fmt.Errorf("by what can be read of %s, its server never joined a cluster", from.dir))
		}
	}
	named := slices.DeleteFunc(slices.Clone(s.survivors), func(from *survivor) bool { return from.server == nil })
	if len(named) == 0 {
		return s.identifyByCheckpoint(unnamed)
	}
	if s.used = named; unnamed != nil {
		s.cfg.Log.Warn("a directory is left out, so data that was acknowledged may be missing", "cause", unnamed)
	}
	first := named[0]
	for _, other := range named[1:] {
		if other.server.Genesis.Cluster != first.server.Genesis.Cluster {
			return nil, 0, fmt.Errorf("%s and %s are of different clusters, and cannot be joined; a restore makes a new cluster too", first.dir, other.dir)
		}
		if first.server.Alone.Forked || other.server.Alone.Forked {
			return nil, 0, fmt.Errorf("the server of %s or %s ran apart from its cluster, so they cannot be joined: salvage each by itself", first.dir, other.dir)
		}
	}
	return first.server.Genesis.Roster, first.server.Genesis.Lineage, nil
}

// identifyByCheckpoint uses one directory only, since nothing shows that another is of the same cluster.
func (s *salvage) identifyByCheckpoint(unnamed error) (known *roster.Roster, lineage uint64, err error) {
	for _, from := range s.survivors {
		if found := store.FindRoster(from.view, MaxShards+1); found != nil {
			s.cfg.Log.Warn("the record of the cluster is lost, so only one directory is used, and a restore may be unable to keep credentials", "dir", from.dir, "cause", unnamed)
			s.used = []*survivor{from}
			return found, 0, nil
		}
	}
	return nil, 0, unnamed
}

// describe goes by the newest roster that can be read.
func (s *salvage) describe(some *roster.Roster, lineage uint64) backupHeader {
	h := backupHeader{Shards: some.Shards(), FirstShards: some.FirstShards(), Lineage: lineage}
	var newest uint64
	for _, from := range s.used {
		catalog, _ := store.ReadReplica(from.view, Catalog) // a record that cannot be read shows nothing
		known := catalog.Known
		if known == nil && from.server != nil {
			known = from.server.Genesis.Members(Catalog)
		}
		if known != nil && known.Index > newest {
			newest, h.Losses, h.Replicas = known.Index, known.Roster.Losses, known.Roster.Replicas
			if from.server != nil {
				h.Source = roster.Source{Cluster: from.server.Genesis.Cluster, Servers: known.Roster.Names()}
			}
			h.Version, h.Shards = max(h.Version, known.Roster.Version), max(h.Shards, known.Roster.Shards())
		}
		// Shards may have been added by a roster that can no longer be read.
		for i := h.Shards; i < MaxShards; i++ {
			if _, err := store.ReadRemains(from.view, Shard(i)); err == nil {
				h.Shards = i + 1
			}
		}
		if from.server != nil {
			h.Version = max(h.Version, from.server.Version)
		}
	}
	return h
}
