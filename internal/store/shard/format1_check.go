package shard

import (
	"errors"
	"fmt"
)

var errRowsAhead = errors.New("release 0.1.0 had received a snapshot of it, but not yet the entries that make that whole")

// CheckRows1 fails if the history names a vantage point, destination or hop that has no number yet, and so would come to name another.
// A snapshot's rows are newer than its checkpoint, and format 1 did not note by how much. Other rows that are ahead are still true.
func (s *State) CheckRows1() error {
	if !s.format1 && s.version > 0 {
		return nil
	}
	return s.scan(dayKey(0), []byte{'d' + 1}, func(key, value []byte) error {
		if len(key) < pathKeySize || key[len(dayKey(0))] != 'h' {
			return nil
		}
		if int(lastNumber(key[:pathKeySize-4])) >= len(s.vps) || int(destOfKey(key)) >= s.table.Dests() {
			return errRowsAhead
		}
		if len(value) == 0 { // only the time of a repeat
			return nil
		}
		if _, err := s.decodeRow(key, value, true); err != nil {
			return fmt.Errorf("%w: %w", errRowsAhead, err)
		}
		return nil
	})
}
