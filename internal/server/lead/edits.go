package lead

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
)

// editedAtOnce bounds the size of one entry's edits. A larger edit has an entry to itself.
const editedAtOnce = 20_000

// follow adds to e the catalog's edits that the shard lacks, and the common list for vantage points that e's grants or results bring.
// Both come from one reading of the catalog, and rounds go one at a time: so no edit can fall between a vantage point's list
// and its arrival. The tray must be locked.
func (l *Leader) follow(e *shard.Entry) {
	news := &l.tray.news
	var newcomers []route.VP
	meet := func(name route.VP) {
		if common, known := news.roll.Common[name]; known && !common {
			return
		}
		if l.state.VP(name) == nil && !news.rules.VPs[name].Removed && !slices.Contains(newcomers, name) {
			newcomers = append(newcomers, name)
		}
	}
	for _, g := range e.Grants {
		meet(g.VP)
	}
	for _, save := range e.Saves { // after a restore they come before the grant
		meet(save.VP)
	}
	if len(newcomers) > 0 && len(news.common) > 0 {
		e.Newcomers = &shard.Tracking{VPs: newcomers, Add: news.common}
	}
	upTo, lists := l.align(e)
	lacking := catalog.EditsAfter(news.edits, l.state.Edited())
	if removals := catalog.EditsAfter(news.removals, l.state.Edited()); len(removals) > 0 {
		lacking = slices.Concat(removals, lacking)
	}
	if l.addEdits(e, lacking[:len(lacking)-len(catalog.EditsAfter(lacking, upTo))]) && lists != nil {
		e.Edits, e.Lists = append(e.Edits, &edit.Edit{Number: upTo}), lists // a salvaged catalog may never have had that one
	}
}

// addEdits reports whether e could take them all.
func (l *Leader) addEdits(e *shard.Entry, lacking []*edit.Edit) bool {
	if len(lacking) == 0 {
		return true
	}
	room, cleared := editedAtOnce, lacking[len(lacking)-1].Number
	if l.cfg.Cleared != nil {
		cleared = l.cfg.Cleared(cleared)
	}
	for _, next := range lacking {
		if room -= next.Size(); next.Number > cleared || room < 0 && len(e.Edits) > 0 {
			return false
		}
		part := l.partOf(next)
		if e.Edits = append(e.Edits, part); l.state.MayWelcome(part) {
			e.Common = l.tray.news.common
		}
	}
	return true
}

// partOf returns what concerns this shard of an edit.
func (l *Leader) partOf(e *edit.Edit) *edit.Edit {
	ours := func(names []route.VP) []route.VP {
		return slices.DeleteFunc(slices.Clone(names), func(name route.VP) bool {
			return !l.holds(&l.tray.news, name)
		})
	}
	part := &edit.Edit{Number: e.Number, AddVPs: ours(e.AddVPs), RemoveVPs: ours(e.RemoveVPs), VPs: ours(e.VPs), Removed: ours(e.Removed), Except: ours(e.Except), Wanted: e.Wanted, Withdrawn: e.Withdrawn}
	if len(e.VPs) == 0 || len(part.VPs) > 0 {
		part.Add, part.Remove = e.Add, e.Remove
	}
	return part
}
