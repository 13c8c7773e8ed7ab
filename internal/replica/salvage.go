package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// ErrOnlyCatalog is what Salvage returns when it has written a sound backup, in which every shard is empty.
var ErrOnlyCatalog = errors.New("no shard could be read, so the backup has no routes or history, and only the events, exclusions and other settings: try another server's directory too")

// Examiner knows what the groups of a salvage hold. It is shown the shards, and then the catalog.
type Examiner interface {
	// Examine is shown copies of a group until one is taken. If it returns an error, that copy is not.
	Examine(id GroupID, c Copy) error
	// StandIn returns the first entry of a catalog that takes the place of a lost one.
	StandIn() []byte
	// Amend returns any entries that make the catalog, or its stand-in, agree with the shards. The counts are as in a Node.
	Amend(shards, firstShards int) [][]byte
}

// Copy is one directory's copy of a group.
type Copy interface {
	// Replay brings a machine to the copy's state.
	Replay(kv.Machine) error
	// CanSpare names rows, with lo <= key < hi, without which the rest is still of use. Calls must be in the order of the keys.
	// It reports whether they are lost.
	CanSpare(lo, hi []byte, what string) (lost bool)
	// Add puts an entry at the end of its log.
	Add(entry []byte)
	// Check reads all the rest.
	Check() error
	// Behind reports whether the copy lacks entries that the cluster had acknowledged.
	Behind() bool
}

// Salvage makes a backup from the directories of stopped servers, cfg.Dir and any others, for when a majority is lost for good.
// It takes each group from the one that has the latest usable copy, warns of all that it finds missing, and changes nothing.
// A group of which there is no such copy is left empty. Without an Examiner it needs the catalog.
func Salvage(cfg Config, w io.Writer, others ...string) error {
	s := &salvage{cfg: cfg.withDefaults()}
	return untilDiskFails(func(fail func(error)) error {
		defer s.close()
		if err := s.open(append([]string{cfg.Dir}, others...), fail); err != nil {
			return err
		}
		known, lineage, err := s.identify()
		if err != nil {
			return err
		}
		s.header = s.describe(known, lineage)
		if err := core.CheckVersion("the data", s.header.Version, s.cfg.LatestVersion); err != nil {
			return err
		}
		if err := writeBackup(w, s.header, s.write); err != nil || s.savedShard {
			return err
		}
		return ErrOnlyCatalog
	})
}

type salvage struct {
	cfg Config
	// used are those of the survivors that are known to be of the cluster.
	survivors, used []*survivor
	savedShard      bool
	header          backupHeader
}

func (s *salvage) write(id GroupID, out io.Writer) error {
	best, err := s.choose(id)
	var amends [][]byte
	if id == Catalog && s.cfg.Examiner != nil {
		amends = s.cfg.Examiner.Amend(s.header.Shards, s.header.FirstShards)
	}
	switch {
	case best != nil:
		s.savedShard = s.savedShard || id != Catalog
		s.report(id, best, err)
		return best.Backup(out, append(best.added, amends...)...)
	case id != Catalog:
		s.cfg.Log.Warn("the backup lacks a shard, with all its vantage points' routes and history; another survivor may have it", "group", id, "cause", cmp.Or(err, store.ErrNoCopy))
		return store.BackupAfresh(out, id)
	case s.cfg.Examiner == nil || !s.savedShard:
		return cmp.Or(err, store.ErrNoCopy)
	}
	s.cfg.Log.Warn("the backup lacks the catalog, with all events, exclusions, budgets, labels, tokens and the list for new vantage points; another survivor may have it. "+
		"The restored cluster is paused: set exclusions and budgets again before you resume", "cause", cmp.Or(err, store.ErrNoCopy))
	return store.BackupAfresh(out, id, append([][]byte{s.cfg.Examiner.StandIn()}, amends...)...)
}

// choose returns the usable copy with the latest log, or nil, and what is wrong with those that may have been later.
// As in an election, that log has every acknowledged entry that an earlier one has.
func (s *salvage) choose(id GroupID) (best *candidate, faults error) {
	var all []*candidate
	for _, from := range s.used {
		if remains, err := store.ReadRemains(from.view, id); err == nil {
			all = append(all, &candidate{Remains: remains, dir: from.dir})
		} else if !errors.Is(err, store.ErrNoCopy) {
			faults = errors.Join(faults, fmt.Errorf("%s: %w", from.dir, err))
		}
	}
	latestFirst := func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index))
	}
	slices.SortStableFunc(all, latestFirst)
	for untried := slices.Clone(all); len(untried) > 0; untried = untried[1:] {
		c := untried[0]
		c.donors = slices.DeleteFunc(slices.Clone(all), func(other *candidate) bool { return !c.mayBorrow(other) })
		c.behind = slices.ContainsFunc(s.used, func(from *survivor) bool {
			committed, _ := store.ReadCommitted(from.view, id) // a record that cannot be read shows nothing
			return c.Last.Before(committed)
		})
		err := s.examine(id, c)
		if err == nil {
			for _, other := range all {
				if c.beganAfter(other) {
					faults = errors.Join(faults, fmt.Errorf("%s: it is from before the shard's loss was accepted, and can be salvaged by itself", other.dir))
				}
			}
			return c, faults
		}
		faults = errors.Join(faults, fmt.Errorf("%s: %w", c.dir, err))
		if fatal, ok := errors.AsType[*store.FatalEntry](err); ok { // what came before it takes its turn
			c.Last, untried = fatal.Before, append(untried, c)
			slices.SortStableFunc(untried[1:], latestFirst)
		}
	}
	return nil, faults
}

func (s *salvage) examine(id GroupID, c *candidate) error {
	if s.cfg.Examiner == nil {
		return c.Check()
	}
	return s.cfg.Examiner.Examine(id, c)
}

// report warns of what the copy that was taken may lack.
func (s *salvage) report(id GroupID, c *candidate, faults error) {
	log := s.cfg.Log.With("group", id, "taken_from", c.dir)
	if faults != nil {
		log.Warn("another copy cannot be used, and may have had later data", "cause", faults)
	}
	if c.behind {
		log.Warn("this copy is behind what the cluster had acknowledged; another survivor may have the rest")
	}
	if c.LogOnly {
		log.Info("some rows cannot be read, but the log makes them all again")
	}
	for _, p := range c.patches {
		if p.donor == nil {
			log.Warn("the backup lacks part of a shard, which cannot be read; another survivor may have it", "part", p.what)
		} else if p.donor.Saved.Index < c.Saved.Index { // the log makes only the later rows again
			log.Warn("part of a shard cannot be read, and comes from a copy that may lack the latest of it", "part", p.what, "copy", p.donor.dir)
		}
	}
}

// candidate implements Copy.
type candidate struct {
	*store.Remains
	dir     string
	donors  []*candidate
	patches []patch
	behind  bool
	added   [][]byte
}

func (c *candidate) Add(entry []byte) { c.added = append(c.added, entry) }

func (c *candidate) Behind() bool { return c.behind }

// patch is a part that could not be read. It is lost if it has no donor.
type patch struct {
	what  string
	donor *candidate
}

// beganAfter reports whether the group was begun anew since the other copy, which makes its log leap further than it ever grows between two copies.
func (c *candidate) beganAfter(other *candidate) bool { return c.Last.Index > other.Last.Index+1<<31 }

// mayBorrow is false of a copy that has no rows of its own, or whose rows could refer to what this one's log lacks.
func (c *candidate) mayBorrow(other *candidate) bool {
	return other != c && !other.LogOnly && len(other.patches) == 0 && !c.Last.Before(other.Last) && !c.beganAfter(other)
}

func (c *candidate) CanSpare(lo, hi []byte, what string) (lost bool) {
	if c.Readable(lo, hi) {
		return false
	}
	p, from := patch{what: what}, (*store.Remains)(nil)
	if i := slices.IndexFunc(c.donors, func(donor *candidate) bool { return donor.Readable(lo, hi) }); i >= 0 {
		p.donor, from = c.donors[i], c.donors[i].Remains
	}
	c.Replace(lo, hi, from)
	c.patches = append(c.patches, p)
	return from == nil
}

// Check is a trial, since what is written cannot be taken back.
func (c *candidate) Check() error { return c.Backup(io.Discard) }
