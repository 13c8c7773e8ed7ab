package chaos

import (
	"fmt"
	"hash/crc32"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// comparedEvery is how many entries lie between comparisons of a shard's replicas.
const comparedEvery = 16

type replicaAt struct {
	group   roster.Group
	entries int
}

// compareReplica checks that a replica would answer as the first did that had come so far, whatever checkpoint it started from.
func (p *product) compareReplica(r *replica) {
	if r.entries%comparedEvery != 0 {
		return
	}
	state, sum := r.shard(), crc32.NewIEEE()
	for _, vp := range state.VPs() {
		for d := range destinations {
			if dest, ok := state.Table().DestOf(destination(d)); ok {
				fmt.Fprint(sum, vp.Question(dest).TTLs, vp.Staleness(dest, state.Now()))
			}
		}
	}
	for _, l := range state.Events() {
		fmt.Fprint(sum, l.ID, l.Round, l.Counts)
	}
	if p.answers == nil {
		p.answers = map[replicaAt]uint32{}
	}
	at := replicaAt{r.id, r.entries}
	if first, ok := p.answers[at]; !ok {
		p.answers[at] = sum.Sum32()
	} else if first != sum.Sum32() {
		p.breach(Agreement, "after entry %d, %s has other doubts or counts in %v than another replica had", r.entries, r.name, r.id)
	}
}
