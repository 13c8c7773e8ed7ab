package chaos

import (
	"encoding/binary"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// staleAfter is the bound of promise 5.
const staleAfter = 10 * time.Second

// plain writes numbers at every server that believes it leads, and reads at any.
type plain struct {
	*sim
	last    uint64
	groups  []plainGroup
	resting bool
}

type plainGroup struct {
	acked   []ackedNumber
	seen    int    // the most entries that a finished read has shown
	resumed uint64 // the term from which it went on after its last loss
}

type ackedNumber struct {
	number uint64
	place  int
	at     time.Duration
}

// counter counts its entries, and keeps each as a row.
type counter struct {
	count int
	// rules is the cluster version that the last entry needs.
	rules int
	last  uint64
	rows  kv.Reader
}

func placeKey(place int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(place)) }

func (c *counter) Load(rows kv.Reader) error {
	saved, err := rows.Get([]byte("count"))
	if *c = (counter{rows: rows}); saved != nil {
		c.count = int(binary.BigEndian.Uint32(saved))
	}
	return err
}

func (c *counter) Apply(entry []byte, rows kv.Writer) (any, error) {
	c.count++
	c.last, c.rules = binary.BigEndian.Uint64(entry), roster.FirstVersion+len(entry[8:])
	rows.Set(placeKey(c.count), entry)
	return *c, nil
}

func (c *counter) Checkpoint() func(kv.Writer) error {
	saved := placeKey(c.count)
	return func(rows kv.Writer) error {
		rows.Set([]byte("count"), saved)
		return nil
	}
}

func (*plain) machine(roster.Group) kv.Machine { return &counter{} }
func (p *plain) lead(r *replica, _ uint64)     { p.excuse(r) }
func (p *plain) strike()                       { p.kill() }

func (p *plain) applied(r *replica, outcome any, _ bool) {
	if c, _ := outcome.(counter); c.rules > r.installed {
		p.breach(Agreement, "%s applied an entry of version %d with a build of version %d", r.name, c.rules, r.installed)
	}
}

func (p *plain) begin() {
	p.groups = make([]plainGroup, p.shards+1)
	for id := range roster.Group(len(p.groups)) {
		// A group that is seldom written has a quiet log, and that is a case of its own.
		p.every(nil, pick(p.sim, 31*time.Millisecond, 170*time.Millisecond, 2300*time.Millisecond), func() { p.write(id) })
		p.every(nil, 110*time.Millisecond, func() { p.read(id) })
	}
}

func (p *plain) write(id roster.Group) {
	if p.resting {
		return
	}
	for _, r := range p.leaders(id) {
		p.last++
		number := p.last
		// Each cluster version has entries a byte longer than the one before.
		entry := append(binary.BigEndian.AppendUint64(nil, number), make([]byte, r.node.Version()-roster.FirstVersion)...)
		r.propose(r.term, entry, func(outcome any, known bool) {
			if c, _ := outcome.(counter); known {
				if c.last != number {
					p.breach(Saved, "the writer of %d was given the outcome of %d", number, c.last)
				}
				p.count("acknowledgements")
				p.groups[id].acked = append(p.groups[id].acked, ackedNumber{number, c.count, p.now})
			}
		})
	}
}

func (p *plain) read(id roster.Group) {
	r, g := p.anyReplica(id), &p.groups[id]
	if r == nil {
		return
	}
	began, acked, seen, resumed := p.now, g.acked, g.seen, g.resumed
	r.read(func() {
		if p.excuse(r); g.resumed != resumed {
			acked, seen = nil, 0
		}
		p.count("reads")
		if r.entries < seen {
			p.breach(Ordered, "%s showed %d entries of %v after a reader had seen %d", r.name, r.entries, id, seen)
		}
		g.seen = max(g.seen, r.entries)
		for i := len(acked) - 1; i >= 0 && acked[i].place > r.entries; i-- {
			p.breach(missed(began, acked[i].at), "%s lacked entry %d of %v, acknowledged at %v", r.name, acked[i].place, id, acked[i].at)
		}
	})
}

// missed says which promise a read breaks by lacking something that was acknowledged before it began.
func missed(began, acked time.Duration) Promise {
	if began-acked > staleAfter {
		return Fresh
	}
	return Ordered
}

func (p *plain) unfinished() (Promise, string) {
	for _, g := range p.groups {
		if len(g.acked) == 0 || p.now-g.acked[len(g.acked)-1].at > time.Second*3 {
			return Recovers, "a group takes no writes"
		}
	}
	return "", ""
}

func (p *plain) audit() func(*replica) {
	groups := append([]plainGroup{}, p.groups...)
	return func(r *replica) {
		c, _ := r.machine.(*counter)
		for _, a := range groups[r.id].acked {
			row, err := c.rows.Get(placeKey(a.place))
			check(err)
			if row == nil || binary.BigEndian.Uint64(row) != a.number {
				p.breach(Saved, "%s lacks entry %d of %v, acknowledged at %v", r.name, a.place, r.id, a.at)
			}
		}
	}
}

func (*plain) encore() bool { return false }
