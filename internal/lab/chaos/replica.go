package chaos

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/horizon"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

// agreedLog is what a group's replicas have applied, taken from whichever applied each entry first.
type agreedLog struct {
	sums    []uint32 // of all the entries up to each one
	leaders map[uint64]*life
	ruined  bool // some of its voters were among the victims of a loss
}

// replica is one group in one life of a server. It wraps the workload's machine, to watch what is applied.
type replica struct {
	*life
	id      roster.Group
	machine kv.Machine
	applier core.Applier

	entries int
	sum     uint32
	isNew   bool // the entry being applied
	term    uint64
	horizon horizon.Horizon
	freshAt route.Time

	tasks               []*core.Task
	busy, checkpointing bool
	readers             []reader
	// inRows counts the entries whose rows are on the disk. After a load, the machine may have had fewer.
	inRows int
}

type reader struct {
	ticket uint64
	then   func()
}

// proposer is told of its entry's outcome, unless the process dies first.
type proposer func(outcome any, known bool)

func newReplica(l *life, id roster.Group) *replica {
	r := &replica{life: l, id: id, machine: l.sim.workload.machine(id), horizon: horizon.Horizon{Span: shard.UnheardAfter}}
	r.applier = core.Applier{Disk: l.disk, Machine: r, Observer: r, Lock: &sync.Mutex{}}
	return r
}

// propose is like a request that may be refused, of which the proposer is not told.
func (r *replica) propose(term uint64, entry []byte, then proposer) {
	r.flushSoon()
	_ = r.node.Propose(r.id, term, entry, then)
}

// read calls then once the machine is up to date. It reports whether the server holds the group.
func (r *replica) read(then func()) bool {
	ticket, err := r.node.Read(r.id)
	if err == nil {
		r.readers = append(r.readers, reader{ticket, then})
		r.flushSoon()
	}
	return err == nil
}

func (r *replica) release(ticket uint64) {
	for len(r.readers) > 0 && r.readers[0].ticket <= ticket {
		next := r.readers[0]
		if r.readers = r.readers[1:]; r.node.Hosts(r.id) {
			if r.entries < r.inRows {
				r.sim.breach(Agreement, "%s let %v be read at entry %d, with rows of entry %d", r.name, r.id, r.entries, r.inRows)
			}
			next.then()
		}
	}
}

func (r *replica) queue(t *core.Task) {
	r.tasks = append(r.tasks, t)
	r.work()
}

func (r *replica) work() {
	if r.busy || len(r.tasks) == 0 || r.tasks[0].Loads() && r.checkpointing {
		return
	}
	t := r.tasks[0]
	r.busy, r.tasks = true, r.tasks[1:]
	done := func() {
		r.node.Done(t)
		r.flushSoon()
	}
	r.sim.after(&r.process, max(r.sim.upTo(r.applyTime), r.stalledUntil-r.sim.now), func() {
		rest, err := r.applier.Run(t)
		check(err)
		if rest == nil {
			done()
		} else {
			r.checkpointing = true
			r.sim.after(&r.process, r.diskTime(min(20*r.syncTime, longestFault)), func() {
				check(rest())
				r.sim.count("checkpoints")
				r.checkpointing = false
				done()
				r.work()
			})
		}
		r.busy = false
		r.work()
	})
}

var progressKey, inRowsKey = []byte("\xffchaos"), []byte("\xffchaos rows")

// Load implements kv.Machine.
func (r *replica) Load(rows kv.Reader) error {
	saved, err := rows.Get(progressKey)
	check(err)
	if r.entries, r.sum = 0, 0; saved != nil {
		r.entries, r.sum = int(binary.BigEndian.Uint32(saved)), binary.BigEndian.Uint32(saved[4:])
	}
	saved, err = rows.Get(inRowsKey)
	check(err)
	inRows, _ := binary.Uvarint(saved)
	r.inRows = int(inRows)
	defer r.sim.workload.applied(r, nil, false)
	return r.machine.Load(rows)
}

// Apply implements kv.Machine.
func (r *replica) Apply(entry []byte, rows kv.Writer) (any, error) {
	log := r.sim.logs[r.id]
	r.sum = crc32.Update(r.sum, crc32.IEEETable, entry)
	if r.isNew = r.entries == len(log.sums); r.isNew {
		log.sums = append(log.sums, r.sum)
		_, _ = r.sim.digest.Write(entry) // a hash cannot fail
	} else if log.sums[r.entries] != r.sum {
		r.sim.breach(Agreement, "%s applied another entry %d of %v than was applied before", r.name, r.entries+1, r.id)
	}
	r.entries++
	r.inRows = max(r.inRows, r.entries)
	rows.Set(inRowsKey, binary.AppendUvarint(nil, uint64(r.inRows)))
	return r.machine.Apply(entry, rows)
}

// Checkpoint implements kv.Machine.
func (r *replica) Checkpoint() func(kv.Writer) error {
	progress := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(r.entries)), r.sum)
	write := r.machine.Checkpoint()
	return func(rows kv.Writer) error {
		rows.Set(progressKey, progress)
		return write(rows)
	}
}

// Applied implements core.Observer.
func (r *replica) Applied(outcome, tag any) {
	r.sim.workload.applied(r, outcome, r.isNew)
	if then, ours := tag.(proposer); ours {
		then(outcome, true)
	}
}

// Lost implements core.Observer.
func (r *replica) Lost(tag any) {
	r.sim.count("outcomes unknown")
	if then, ours := tag.(proposer); ours {
		then(nil, false)
	}
}

// Lead implements core.Observer.
func (r *replica) Lead(term uint64) {
	if r.term = term; term != 0 {
		r.sim.count("elections")
		leaders := r.sim.logs[r.id].leaders
		if other := leaders[term]; other != nil {
			r.sim.breach(Agreement, "%s and %s both led %v in term %d", other.name, r.name, r.id, term)
		}
		leaders[term] = r.life
	}
	r.sim.workload.lead(r, term)
}

// anyReplica returns a group's replica at a random server, or nil if that is down.
func (s *sim) anyReplica(id roster.Group) *replica {
	if l := pick(s, s.servers...).life; l != nil && l.pausedUntil <= s.now {
		return l.replicas[id]
	}
	return nil
}

// leaders returns the replicas that believe they lead a group. There may be several.
func (s *sim) leaders(id roster.Group) (found []*replica) {
	for _, server := range s.servers {
		if l := server.life; l != nil && l.pausedUntil <= s.now && l.replicas[id].term != 0 {
			found = append(found, l.replicas[id])
		}
	}
	return found
}
