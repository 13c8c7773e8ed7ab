package catalog

import (
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/target"
)

// format is the version of the stored checkpoint.
const format = 3

var checkpointKey = []byte("catalog")

type checkpoint struct {
	Format    int                              `cbor:"1,keyasint"`
	Now       route.Time                       `cbor:"2,keyasint"`
	Old       []byte                           `cbor:"3,keyasint,omitempty"`
	Rules     *Rules                           `cbor:"4,keyasint"`
	Origins   *asn.Table                       `cbor:"5,keyasint"`
	Labels    map[route.Addr]map[string]string `cbor:"6,keyasint,omitempty"`
	Hints     []Hint                           `cbor:"7,keyasint,omitempty"`
	Hinted    uint64                           `cbor:"8,keyasint,omitempty"`
	Settings  map[string][]byte                `cbor:"9,keyasint,omitempty"`
	Version   uint64                           `cbor:"10,keyasint,omitempty"`
	LastID    event.ID                         `cbor:"11,keyasint,omitempty"`
	Events    []*event.Event                   `cbor:"12,keyasint,omitempty"`
	Archive   archive                          `cbor:"13,keyasint"`
	Newest    route.Time                       `cbor:"14,keyasint,omitempty"`
	CountedAt route.Time                       `cbor:"15,keyasint,omitempty"`
	Retired   map[route.Addr]route.Time        `cbor:"16,keyasint,omitempty"`
	Edits     edits                            `cbor:"30,keyasint"`
	Targets   map[route.Addr]target.Claim      `cbor:"33,keyasint,omitempty"`
	Wanted    *target.Saved                    `cbor:"34,keyasint,omitempty"`
	Placement Placement                        `cbor:"80,keyasint,omitzero"`
	Restore   uint64                           `cbor:"40,keyasint,omitempty"`
	Inherited event.ID                         `cbor:"41,keyasint,omitempty"`
}

// Checkpoint implements kv.Machine.
func (s *State) Checkpoint() func(kv.Writer) error {
	var old []byte
	var err error
	if s.old != nil {
		old, err = codec.Marshal(s.old)
	}
	c := checkpoint{
		Format: format, Now: s.now, Old: old, Rules: s.rules, Origins: s.origins,
		Version: s.events.Version(), LastID: s.events.LastID(), Events: s.events.All(),
		Labels: maps.Clone(s.labels), Hints: s.hints, Hinted: s.hinted, Settings: maps.Clone(s.settings),
		Archive: s.archive, Newest: s.newest, CountedAt: s.countedAt, Retired: maps.Clone(s.retired), Edits: s.edits,
		Targets: s.targets.Claims(), Placement: s.placement,
		Restore: s.restore, Inherited: s.inherited,
	}
	if s.wanted != nil {
		c.Wanted = s.wanted.Save()
	}
	c.Archive.Shelves = slices.Clone(c.Archive.Shelves)
	return func(rows kv.Writer) error {
		if err != nil {
			return fmt.Errorf("saving events: %w", err)
		}
		data, err := codec.Marshal(c)
		if err != nil {
			return fmt.Errorf("saving the catalog: %w", err)
		}
		rows.Set(checkpointKey, data)
		return nil
	}
}

// Load implements kv.Machine.
func (s *State) Load(rows kv.Reader) error {
	data, err := rows.Get(checkpointKey)
	if err != nil {
		return fmt.Errorf("reading the catalog: %w", err)
	}
	next := New()
	next.rows = rows
	if data != nil {
		if err := next.decode(data); err != nil {
			return fmt.Errorf("reading the catalog: %w", err)
		}
	}
	*s = *next
	return nil
}

func (s *State) decode(data []byte) error {
	c := checkpoint{Rules: s.rules, Origins: s.origins, Labels: s.labels, Settings: s.settings, Retired: s.retired}
	if err := codec.Unmarshal(data, &c); err != nil {
		return err
	}
	if c.Format > format {
		return fmt.Errorf("it is stored in format %d, and this program reads format %d", c.Format, format)
	}
	s.now, s.rules, s.origins = c.Now, c.Rules.indexed(), c.Origins
	s.hints, s.hinted, s.weights = c.Hints, c.Hinted, weightsOf(s.labels)
	s.readWatchlist()
	s.events = event.NewBook(c.Version, c.LastID, c.Events)
	s.archive, s.newest, s.countedAt = c.Archive, c.Newest, c.CountedAt
	s.edits, s.restore, s.inherited = c.Edits, c.Restore, c.Inherited
	s.targets, s.placement = target.NewTable(c.Targets), c.Placement
	if c.Wanted != nil {
		s.wanted = c.Wanted.Open()
		for dest, wants := range c.Wanted.Wants {
			if its := wants.Labels(); len(its) > 0 && maps.Equal(its, s.labels[dest]) {
				s.labels[dest] = its // so that only one copy is kept
			}
		}
	}
	if err := s.adoptOldCommon(); err != nil {
		return err
	}
	if c.Old == nil {
		s.old = nil
		return nil
	}
	return s.loadOld(c.Old)
}
