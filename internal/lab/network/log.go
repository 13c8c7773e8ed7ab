package network

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Log is the network's own record of the probes that it saw, at about six bytes each. encoding/gob carries it.
type Log struct {
	// MaxProbesPerRouter is the most that ended at one router in a second, which slides in steps of a tenth.
	MaxProbesPerRouter int
	// Tracks has one entry for each vantage point. Read it with Probes.
	Tracks []Track
}

// Track is the packed probes of one vantage point: each is the microseconds since the one before as a varint,
// three bytes of destination, and a byte of TTL and outcome. Chunks spare a long log from being copied as it grows.
type Track struct {
	Chunks [][]byte
	// Origin is the microsecond from which times count, and Last the time of the latest probe.
	Origin, Last int64
}

// Seen is one probe in the log. At is cut to microseconds, and TTL to route.MaxHops.
type Seen struct {
	At      time.Duration
	Dest    int
	TTL     int
	Outcome Outcome
}

const (
	chunkBytes  = 16 << 10
	recordBytes = binary.MaxVarintLen64 + 4
)

func newLog(vps int) *Log { return &Log{Tracks: make([]Track, vps)} }

func (l *Log) add(vp int, s Seen) {
	t := &l.Tracks[vp]
	if n := len(t.Chunks); n == 0 || len(t.Chunks[n-1])+recordBytes > chunkBytes {
		t.Chunks = append(t.Chunks, make([]byte, 0, chunkBytes))
	}
	chunk, now := &t.Chunks[len(t.Chunks)-1], s.At.Microseconds()-t.Origin
	ttl := min(max(s.TTL, 1), route.MaxHops) - 1
	*chunk = binary.LittleEndian.AppendUint32(binary.AppendVarint(*chunk, now-t.Last), uint32(s.Dest<<8|ttl<<2)|uint32(s.Outcome))
	t.Last = now
}

// Probes yields a vantage point's probes in the order in which they were sent.
func (l *Log) Probes(vp int) iter.Seq[Seen] {
	return func(yield func(Seen) bool) {
		now := l.Tracks[vp].Origin
		for _, b := range l.Tracks[vp].Chunks {
			for len(b) > 0 {
				step, n := binary.Varint(b)
				word := int(binary.LittleEndian.Uint32(b[n:]))
				now, b = now+step, b[n+4:]
				if !yield(Seen{time.Duration(now) * time.Microsecond, word >> 8, word>>2&63 + 1, Outcome(word & 3)}) {
					return
				}
			}
		}
	}
}

// Snapshot returns the log as it is now, which later probes leave alone. It copies no probes.
func (l *Log) Snapshot() *Log {
	c := &Log{l.MaxProbesPerRouter, slices.Clone(l.Tracks)}
	for vp := range c.Tracks {
		c.Tracks[vp].Chunks = slices.Clone(c.Tracks[vp].Chunks)
	}
	return c
}
