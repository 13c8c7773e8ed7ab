package server

import (
	"io"
	"log/slog"
	"strconv"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Salvage makes a backup from a stopped server's directory, and warns of all that it can tell to be missing.
func Salvage(dir string, log *slog.Logger, w io.Writer) error {
	return replica.Salvage(replica.Config{Dir: dir, Log: log, Examiner: &examiner{log: log}}, w)
}

// examiner holds one shard in memory at a time, and notes what the catalog must agree with.
type examiner struct {
	log        *slog.Logger
	shards     []examined
	now        route.Time
	retainDays int
}

type examined struct {
	id     replica.GroupID
	edited uint64
	now    route.Time
}

func (x *examiner) Examine(id replica.GroupID, replay func(kv.Machine) error) error {
	if id == replica.Catalog {
		return x.examineCatalog(replay)
	}
	s := shard.New()
	s.Unwatched = true
	if err := replay(s); err != nil {
		return err
	}
	if err := s.CheckRows1(); err != nil {
		return err
	}
	x.shards = append(x.shards, examined{id, s.Edited(), s.Now()})
	x.now, x.retainDays = max(x.now, s.Now()), max(x.retainDays, s.RetainDays())
	return nil
}

func (x *examiner) examineCatalog(replay func(kv.Machine) error) error {
	c := catalog.New()
	if err := replay(c); err != nil {
		return err
	}
	for _, s := range x.shards {
		if s.edited < c.ForgottenEdits() {
			x.log.Warn("a shard is too far behind to catch up with changes of destinations and vantage points; make those since then again, or try another survivor",
				"group", s.id, "since", s.now.Std().UTC())
		}
	}
	return nil
}

// StandIn probes nothing, since the exclusions are lost, and deletes no history that the shards would have kept.
func (x *examiner) StandIn() []byte {
	entry, _ := codec.Marshal(&catalog.Entry{ // plain data always encodes
		Now: x.now, Rules: &catalog.RuleChange{Paused: new(true)}, Swap: &catalog.Swap{Key: retainKey, New: []byte(strconv.Itoa(x.retainDays))},
	})
	return entry
}
