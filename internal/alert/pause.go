package alert

import (
	"hash/crc32"
	"maps"

	"changewatch.dev/changewatch/internal/route"
)

// key changes with a webhook's address, which may hold a secret and so is not stored.
func (r Receiver) key() uint32 { return crc32.ChecksumIEEE([]byte(r.Name + "\n" + r.Webhook)) }

// Pause notes that a webhook has asked to be left alone until a time.
func (s *State) Pause(r Receiver, now, until route.Time) {
	if s.Pauses == nil {
		s.Pauses = map[uint32]route.Time{}
	}
	maps.DeleteFunc(s.Pauses, func(_ uint32, end route.Time) bool { return end <= now })
	s.Pauses[r.key()] = max(s.Pauses[r.key()], until)
}

// Paused reports whether that time has yet to come.
func (s *State) Paused(r Receiver, now route.Time) bool { return now < s.Pauses[r.key()] }
