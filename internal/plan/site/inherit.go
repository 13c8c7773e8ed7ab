package site

// inherit starts from what the event already reports, so that a new leader takes nothing back before it has looked.
func (t *Part) inherit() {
	if t.Reported().IsEmpty() {
		return
	}
	unreported := make([]bool, len(t.groups))
	for i, d := range t.Dests {
		switch {
		case t.IsTraced(d):
			t.set(int32(i), traced)
		case t.IsShown(d):
			t.set(int32(i), checked)
		case !t.IsInherited(d):
			unreported[t.groupOf[i]] = true
		}
	}
	for i, d := range t.Dests {
		if g := t.group(int32(i)); !unreported[t.groupOf[i]] && t.TakeOver(d) {
			g.standing, g.inherited = inferredMoved, true
		}
	}
	t.restate()
}

// inheritDoubts starts from what the event already doubts.
func (t *Part) inheritDoubts() {
	if !t.HasOrphans() {
		return
	}
	for i, d := range t.Dests {
		g := t.group(int32(i))
		waits, mute := t.IsOrphan(d)
		if !waits || !t.marks[i].open() || g.standing == inferredMoved {
			continue
		}
		if g.standing, g.doubted = inDoubt, true; mute {
			t.set(int32(i), silent)
			t.unclear = append(t.unclear, int32(i))
		}
	}
	t.restate()
}
