package shard

import (
	"errors"
	"maps"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
)

var errEnough = errors.New("enough")

// Revised returns, in order and from an ID on, the events that are in memory or whose ledgers changed after a version.
// The shard must have had that version at about the time given. Rows are read only if a ledger may have left memory since.
// It stops after about so many from rows, and then returns the first ID that it has not looked at.
func (s *State) Revised(after uint64, at route.Time, from event.ID, most int) (ids []event.ID, rest event.ID, err error) {
	found, end := map[event.ID]bool{}, event.ID(math.MaxInt64)
	for _, l := range s.ledgers {
		found[l.ID] = true
	}
	// The time may be another group's, so half of lingerFor is left as slack.
	at = at.Add(-lingerFor / 2)
	for i, _ := slices.BinarySearch(s.days, dayOf(at)); i < len(s.days) && s.now.Sub(at) > lingerFor; i++ {
		room := most
		err := s.scan(roundID{from, 0}.summaryKey(s.days[i]), roundID{end, 0}.summaryKey(s.days[i]), func(_, value []byte) error {
			in := blob.NewReader(value)
			if l := readSummary(&in); l.Version > after && !found[l.ID] {
				if room--; room < 0 {
					end, rest = l.ID, l.ID
					return errEnough
				}
				found[l.ID] = true
			}
			return in.Err()
		})
		if err != nil && !errors.Is(err, errEnough) {
			return nil, 0, err
		}
	}
	maps.DeleteFunc(found, func(id event.ID, _ bool) bool { return id < from || id >= end })
	return slices.Sorted(maps.Keys(found)), rest, nil
}
