package site

// A new leader gathers its sites at once, and the classes of all shards come a moment later. By its own,
// a change of policy leaves one path in a hundred on the wrong side of its group, which no sampling mends.

// reclass counts the samples again once they have come.
func (e *Set) reclass() {
	if e.pooled || e.concluded || !e.p.Atlas.Pooled() {
		return
	}
	e.pooled, e.word = true, e.p.newWord()
	for _, q := range e.inquiries {
		q.model.Reclass(e.word, e.p.Atlas.Class)
	}
}

// regroup divides the groups anew, unless all paths do alike.
func (q *Inquiry) regroup() {
	p := q.e.p
	if q.lean || q.concluded || !p.Atlas.Pooled() || q.failed() {
		return
	}
	for i, t := range q.parts {
		if t != nil && t.coarse && p.HasTime() {
			q.parts[i], q.stale = (&gathering{q: q, v: t.v}).enlarge(t.Holding, t), true
			p.Worked(uint64(4 * len(t.Dests)))
			p.Pause()
		}
	}
}
