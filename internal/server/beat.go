package server

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

// An entry costs far more than the results in it do. So a shard's probers are told to call together, and a server's shards take turns.

const (
	// roundEvery is the least time between a shard's entries. A server's shards all begin theirs at its multiples, so as to share packets and syncs of the disk.
	roundEvery = 20 * time.Millisecond
	// callAhead is how long before its shard's beat a call should come.
	callAhead = 8 * time.Millisecond
	// fewestToMeet is the vantage points that a shard must have for that. Fewer would save little, and their results might wait for nothing.
	fewestToMeet = 8
)

// beat is the multiple of roundEvery, within probe.BeatEvery, at which a shard's probers meet. Times count from the server's start.
type beat time.Duration

func beatOf(turn int64) beat { return beat(time.Duration(turn) * roundEvery % probe.BeatEvery) }

// after returns how long after t the next beat is, which is never zero.
func (b beat) after(t time.Duration) time.Duration {
	return probe.BeatEvery - (t+probe.BeatEvery-time.Duration(b))%probe.BeatEvery
}

// advice is the SyncReply.Beat of a call that came at some time.
func (b beat) advice(came time.Duration) time.Duration { return b.after(came + callAhead) }

// nextRound returns when one may begin. Just before the beat it waits for that, and a call that is out of step waits no longer than it must.
func (b beat) nextRound(last, now time.Duration) time.Duration {
	if wait := b.after(now); wait <= roundEvery {
		return now + wait
	}
	return last.Truncate(roundEvery) + roundEvery
}
