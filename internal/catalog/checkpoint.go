package catalog

import (
	"fmt"
	"maps"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/kv"
	"changewatch.dev/changewatch/internal/route"
)

// format is the version of the stored checkpoint.
const format = 1

var checkpointKey = []byte("catalog")

type checkpoint struct {
	Format   int                              `cbor:"1,keyasint"`
	Now      route.Time                       `cbor:"2,keyasint"`
	Events   []byte                           `cbor:"3,keyasint"`
	Rules    *Rules                           `cbor:"4,keyasint"`
	Origins  *asn.Table                       `cbor:"5,keyasint"`
	Labels   map[route.Addr]map[string]string `cbor:"6,keyasint,omitempty"`
	Hints    []Hint                           `cbor:"7,keyasint,omitempty"`
	Hinted   uint64                           `cbor:"8,keyasint,omitempty"`
	Settings map[string][]byte                `cbor:"9,keyasint,omitempty"`
}

// Checkpoint implements kv.Machine.
func (s *State) Checkpoint() func(kv.Writer) error {
	events, err := codec.Marshal(s.events)
	c := checkpoint{
		Format: format, Now: s.now, Events: events, Rules: s.rules, Origins: s.origins,
		Labels: maps.Clone(s.labels), Hints: s.hints, Hinted: s.hinted, Settings: maps.Clone(s.settings),
	}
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
	if data != nil {
		if err := next.decode(data); err != nil {
			return fmt.Errorf("reading the catalog: %w", err)
		}
	}
	*s = *next
	return nil
}

func (s *State) decode(data []byte) error {
	c := checkpoint{Rules: s.rules, Origins: s.origins, Labels: s.labels, Settings: s.settings}
	if err := codec.Unmarshal(data, &c); err != nil {
		return err
	}
	if c.Format != format {
		return fmt.Errorf("it is stored in format %d, and this program reads format %d", c.Format, format)
	}
	s.now, s.rules, s.origins = c.Now, c.Rules.indexed(), c.Origins
	s.hints, s.hinted = c.Hints, c.Hinted
	return codec.Unmarshal(c.Events, s.events)
}
