package detour

import (
	"hash/maphash"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

const (
	// mostKept holds an alert's sample of an event that lies in one shard, in about 2 MiB.
	mostKept = 4096
	// metBits remember the questions that came once. They are cleared when an eighth are set.
	metBits = 1 << 16
)

// memo keeps what one model has said to the questions that came twice. A long list asks each once, and so leaves little here.
// Once it is full it takes no more, since a sample that is read round and round would push each answer out before its next use.
type memo struct {
	mu   sync.Mutex
	kept map[string]verdict
	met  *[metBits / 64]uint64
	set  int
}

type verdict struct {
	Prediction
	ok bool
}

// question tells apart what can be asked about one path.
type question uint8

const (
	newRoute question = iota
	wholeOld
	wholeNew
)

var (
	memoSeed = maphash.MakeSeed()
	keys     = sync.Pool{New: func() any { return new(blob.Writer) }}
)

// answer returns what work does, which must depend on nothing else than its arguments and the model. The caller owns the result.
func (m *memo) answer(q question, p Path, traced route.Route, work func() (Prediction, bool)) (Prediction, bool) {
	key := keys.Get().(*blob.Writer)
	defer keys.Put(key)
	*key = (*key)[:0]
	key.Uint(uint64(q))
	key.Bytes([]byte(p.VP))
	key.Int(int64(p.TTL))
	key.Addr(p.Hop)
	for _, r := range [...]route.Route{p.Old, traced} {
		key.Uint(uint64(r.Stop)<<8 | uint64(r.Code))
		key.Len(len(r.Hops))
		for _, hop := range r.Hops {
			key.Addr(hop)
		}
	}
	v, known, again := m.recall(*key)
	if known {
		return v.clone(), v.ok
	}
	if v.Prediction, v.ok = work(); again {
		m.keep(string(*key), verdict{v.clone(), v.ok})
	}
	return v.Prediction, v.ok
}

// recall returns the answer to a question, or else whether that seems to have come before.
func (m *memo) recall(key []byte) (v verdict, known, again bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if v, known = m.kept[string(key)]; known {
		return v, true, true
	}
	if m.met == nil {
		m.met = new([metBits / 64]uint64)
	}
	bit := maphash.Bytes(memoSeed, key) % metBits
	if again = m.met[bit/64]>>(bit%64)&1 != 0; !again {
		if m.set++; m.set > metBits/8 {
			clear(m.met[:])
			m.set = 1
		}
		m.met[bit/64] |= 1 << (bit % 64)
	}
	return v, false, again && len(m.kept) < mostKept
}

func (m *memo) keep(key string, v verdict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept == nil {
		m.kept = map[string]verdict{}
	}
	m.kept[key] = v
}

// succeed has a new model's memo know the questions that came to the one before.
func (m *memo) succeed(old *memo) {
	old.mu.Lock()
	defer old.mu.Unlock()
	if old.met != nil {
		m.met, m.set = new(*old.met), old.set
	}
}

// makeRoom empties a memo that is full, so that it comes to hold what is asked now.
func (m *memo) makeRoom() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.kept) >= mostKept {
		m.kept = nil
	}
}

func (p Prediction) clone() Prediction {
	p.Hops, p.Choices = slices.Clone(p.Hops), slices.Clone(p.Choices)
	for i := range p.Choices {
		p.Choices[i].Others = slices.Clone(p.Choices[i].Others)
	}
	return p
}
