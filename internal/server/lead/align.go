package lead

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// After an accepted loss or a salvage, a shard may be empty, or older than anything that the catalog still keeps for it.
// So each leaves a roll in the catalog, by which a later leader sees that the shard has gone back, and brings it in line.

// roll is what a shard once had.
type roll struct {
	// Common says of each vantage point whether it has the common list, and not only one of its own.
	Common map[route.VP]bool `cbor:"1,keyasint"`
	Edited uint64            `cbor:"2,keyasint,omitempty"`
	// Lists has the rest, as far as rollAddrs go. It begins with the second cluster version.
	Lists *shard.Lists `cbor:"3,keyasint,omitempty"`
	// Refilled dates the removal of each vantage point at which paths have been imported since. It begins with that version too.
	Refilled map[route.VP]route.Time `cbor:"4,keyasint,omitempty"`
	// Lost is the shard's last loss, which only that version logs. From is the copy that it then went on from.
	Lost route.Time     `cbor:"5,keyasint,omitempty"`
	From shard.Position `cbor:"6,keyasint,omitzero"`
}

// emptied reports whether a vantage point has been removed, and has had no path since.
func (n *news) emptied(name route.VP) bool {
	removal, refilled := n.roll.Refilled[name]
	return n.rules.VPs[name].Removed && (!refilled || removal != n.rules.VPs[name].Set.Paused)
}

// rollAddrs keeps what a roll has beyond the common list to some 100 kB for IPv4.
const rollAddrs = 1 << 14

// RollRest returns the least time to leave between calls of Roll. A roll is made and logged whole, and an import changes it all the time.
// So it goes at a low rate, in bytes a second, unless that would leave it far behind.
func (l *Leader) RollRest() time.Duration {
	const lowRate, topRate, farBehind = 50_000, 400_000, 5 * time.Second
	var size time.Duration
	l.tray.with(func() { size = time.Duration(len(l.tray.news.rollSetting)) })
	return max(min(size*(time.Second/lowRate), farBehind), size*(time.Second/topRate))
}

// rolled tells whether anything that a roll is made from may have changed.
type rolled struct {
	edited, imports uint64
	vps             int
	rules           *catalog.Rules
	lost            route.Time
}

// rollSample is about how many of the common destinations tell whether a vantage point has that list.
const rollSample = 64

func rollKey(shard int) string { return "roll/" + strconv.Itoa(shard) }

// readRoll decodes the setting only when it changes.
func (n *news) readRoll(setting []byte) {
	if !bytes.Equal(setting, n.rollSetting) {
		n.roll, n.rollSetting = roll{}, setting
		_ = codec.Unmarshal(setting, &n.roll) // only Roll writes it
	}
}

// Roll returns the change that brings the shard's roll up to date, or nil. One caller at a time may call it, holding the shard still.
func (l *Leader) Roll() *catalog.Swap {
	var n news
	l.tray.with(func() { n = l.tray.news })
	if l.state.Edited() < max(n.forgotten, n.roll.Edited) || len(catalog.EditsAfter(n.edits, l.state.Edited())) > 0 {
		return nil
	}
	now := rolled{edited: l.state.Edited(), vps: len(l.state.VPs()), rules: n.rules, lost: l.state.LostAt()}
	for _, vp := range l.state.VPs() {
		now.imports += vp.Imports()
	}
	if now == l.rolled || len(l.absentees(&n)) > 0 {
		return nil
	}
	next := roll{Common: map[route.VP]bool{}, Refilled: map[route.VP]route.Time{}, Edited: n.roll.Edited, Lost: now.lost, From: l.state.WentOnFrom()}
	for _, vp := range l.state.VPs() {
		switch settings := n.rules.VPs[vp.Name]; {
		case !vp.Removed && !settings.Removed:
			next.Common[vp.Name] = l.hasMostOf(vp, n.common)
		case l.state.KnowsCommon() && !vp.Routes.Tracked().IsEmpty():
			next.Common[vp.Name], next.Refilled[vp.Name] = false, settings.Set.Paused
		}
	}
	if len(next.Common)+len(n.roll.Common) == 0 {
		return nil
	}
	if l.state.KnowsCommon() {
		next.Lists = l.state.Lists(next.Common, rollAddrs)
	}
	if same, _ := codec.Marshal(next); bytes.Equal(same, n.rollSetting) && (next.Lists == nil || !n.removedSinceRoll()) { // plain data always encodes
		if next.Lists != nil {
			l.rolled = now
		}
		return nil
	}
	next.Edited = now.edited
	setting, _ := codec.Marshal(next)
	return &catalog.Swap{Key: rollKey(l.cfg.Plan.Shard), Old: n.rollSetting, New: setting}
}

// removedSinceRoll reports whether the roll needs a later date even if imports have left the lists as they were. A loss would replay the removal.
func (n *news) removedSinceRoll() bool {
	return slices.ContainsFunc(catalog.EditsAfter(n.edits, n.roll.Edited), func(e *edit.Edit) bool {
		return len(e.RemoveVPs) > 0 || len(e.Remove) > 0 && !e.Withdrawn
	})
}

func (l *Leader) hasMostOf(vp *shard.VantagePoint, list []route.Addr) bool {
	var tried, tracked int
	for i := 0; i < len(list); i += len(list)/rollSample + 1 {
		if d, ok := l.state.Table().DestOf(list[i]); ok && vp.Routes.Tracked().Contains(uint32(d)) {
			tracked++
		}
		tried++
	}
	return 2*tracked >= tried
}

// absentees returns the vantage points that the shard once had, and should have, but has lost.
func (l *Leader) absentees(n *news) (names []route.VP) {
	for name := range n.roll.Common {
		if l.state.VP(name) == nil && !n.emptied(name) && l.holds(n, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (l *Leader) holds(n *news, name route.VP) bool {
	return n.placement.Of(name, cmp.Or(l.cfg.FirstShards, l.cfg.Plan.Shards)) == l.cfg.Plan.Shard
}

// align adds to e what takes a shard that has gone back to today's vantage points and common list. The edits that the catalog
// still keeps follow, and lead to that list again. It returns the number of the last that e may have, and the lists as they were
// after that one, if the shard needs them. The tray must be locked.
func (l *Leader) align(e *shard.Entry) (upTo uint64, lists *shard.Lists) {
	n, lost := &l.tray.news, l.cfg.Lost
	names := l.absentees(n)
	if e.AddVPs = slices.Clone(names); names != nil && lost <= l.state.LostAt() { // a salvage, which nobody has accepted
		lost = e.Now
	}
	upTo = max(n.forgotten, n.roll.Edited)
	behind := names != nil || l.state.Edited() < upTo
	if l.state.Edited() < upTo {
		names = l.enrolled(n)
	}
	if l.state.Edited() < n.removalsAfter {
		e.Edits = []*edit.Edit{l.forgottenEdit()}
	}
	// One with a list of its own waits for the kept edits, since some may be from before its time.
	lacking := catalog.EditsAfter(n.edits, l.state.Edited())
	if len(lacking) > 0 {
		e.AddVPs = slices.DeleteFunc(e.AddVPs, func(name route.VP) bool { return !n.roll.Common[name] })
	}
	if lost > l.state.LostAt() {
		e.Lost = lost
	}
	if !l.state.KnowsCommon() {
		e.FirstCommon = &shard.Tracking{Add: catalog.CommonBefore(n.common, lacking)}
	}
	if behind {
		e.ListsCommon, e.Common = true, n.common
		return upTo, l.listsOf(names)
	}
	if l.state.KnowsCommon() && len(lacking) == 0 && !n.compared {
		// A salvaged catalog may have lost a part of its list. That must not pass for a removal at a later loss.
		if n.compared = true; l.state.CommonSize() != len(n.common) {
			e.FirstCommon = &shard.Tracking{Add: n.common}
		}
	}
	n.exceptions = nil
	return math.MaxUint64, nil
}

// enrolled returns the vantage points that the shard once had, and should have.
func (l *Leader) enrolled(n *news) []route.VP {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.roll.Common)), func(name route.VP) bool { return n.emptied(name) || !l.holds(n, name) })
}

// noteExceptions keeps the catalog's wants, if the shard had gone back when the term began. The tray must be locked.
func (l *Leader) noteExceptions(cat *catalog.State) {
	n := &l.tray.news
	absent := func(name route.VP) bool { return !slices.Contains(l.vpsAtStart, name) }
	if n.wants && (l.editedAtStart < max(n.forgotten, n.roll.Edited) || slices.ContainsFunc(l.enrolled(n), absent)) {
		n.exceptions = cat.Wanted().Save()
	}
}

// listsOf joins what the roll and the wants say of some vantage points. The wants are later, and have no limit, but know of no import.
func (l *Leader) listsOf(names []route.VP) *shard.Lists {
	n := &l.tray.news
	lists, rolled := shard.NewLists(names), cmp.Or(n.roll.Lists, &shard.Lists{})
	fresh := n.freshSinceRoll()
	for _, name := range names {
		to := lists.Of[name]
		to.Rest = n.roll.Common[name]
		list := rolled.Of[name]
		if list != nil {
			to.Only, to.NoOthers, to.KeepOwn = list.Only, list.NoOthers && l.olderThanRoll(), !l.rollKnewImports(name)
			for place, dest := range rolled.Addrs {
				if has := list.Has.ContainsInt(place); has || list.Lacks.ContainsInt(place) {
					lists.Set(name, dest, has, list.Owns(place))
				}
			}
		}
		if n.exceptions != nil {
			n.addExceptions(lists, name, list, fresh)
		}
	}
	return lists
}

func (l *Leader) olderThanRoll() bool {
	return !l.knewCommon || l.editedAtStart < l.tray.news.roll.Edited
}

// rollKnewImports reports whether the roll comes of a shard that once had all of an older copy's imports.
// Those that only the copy has were then removed on purpose, and not lost.
func (l *Leader) rollKnewImports(name route.VP) bool {
	r, at := &l.tray.news.roll, l.startedAt
	if at.Lost > r.Lost { // an earlier leader has begun to bring it in line
		at = l.state.WentOnFrom()
	}
	_, refilled := r.Refilled[name]
	return !l.knewCommon || refilled || at.Lost == r.Lost || at.Lost == r.From.Lost && at.Entries <= r.From.Entries
}

// freshSinceRoll returns what the common list has gained too late for the roll to say who lacks it.
func (n *news) freshSinceRoll() map[route.Addr]bool {
	fresh := map[route.Addr]bool{}
	for _, e := range catalog.EditsAfter(n.edits, n.roll.Edited) {
		for _, dest := range e.Add[:e.Fresh] {
			fresh[dest] = true
		}
	}
	return fresh
}

// addExceptions takes a removal from the wants only where the roll is silent, since the path may have been imported again.
func (n *news) addExceptions(lists *shard.Lists, name route.VP, rolled *shard.List, fresh map[route.Addr]bool) {
	for dest, has := range n.exceptions.Exceptions(name) {
		if has {
			lists.Set(name, dest, true, false)
		} else if rolled == nil || fresh[dest] {
			lists.Remove(name, dest)
		}
	}
}

// forgottenEdit stands in for the removals that the catalog no longer keeps.
func (l *Leader) forgottenEdit() *edit.Edit {
	n := &l.tray.news
	forgotten := &edit.Edit{Number: n.removalsAfter, Remove: l.state.CommonBeyond(n.common), Withdrawn: true} // nothing tells any more who removed them
	for _, vp := range l.state.VPs() {
		if !vp.Removed && n.emptied(vp.Name) {
			forgotten.RemoveVPs = append(forgotten.RemoveVPs, vp.Name)
		}
	}
	return forgotten
}

// withFiled adds to all the events in the catalog's memory those that are open in the shard, but closed so long ago that they have left it.
// One that cannot be read is left to be closed as an orphan.
func (l *Leader) withFiled(cat *catalog.State, events []*event.Event) []*event.Event {
	for _, id := range l.openAtStart {
		for id != 0 && cat.Events().Get(id) == nil {
			i, had := slices.BinarySearchFunc(events, id, func(e *event.Event, id event.ID) int { return cmp.Compare(e.ID, id) })
			e, _ := cat.Event(id)
			if had || e == nil {
				break
			}
			events, id = slices.Insert(events, i, e), e.Into
		}
	}
	return events
}
