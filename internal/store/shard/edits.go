package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
)

// Edited returns the number of the last of the catalog's edits that has been done whole.
func (s *State) Edited() uint64 { return s.edited }

// MayWelcome reports whether an edit may need Entry.Common, once those before it are done.
func (s *State) MayWelcome(e *edit.Edit) bool {
	return slices.ContainsFunc(e.AddVPs, func(name route.VP) bool { return s.absent(name, e) })
}

func (s *State) absent(name route.VP, e *edit.Edit) bool {
	vp := s.VP(name)
	return vp == nil || vp.Removed || slices.Contains(e.Removed, name)
}

// follow does edits in order, until one is left Unfinished. Doing that one again goes on with it.
func (a *applier) follow(edits []*edit.Edit, common []route.Addr) {
	for _, e := range edits {
		if e.Number <= a.edited {
			continue
		}
		if a.edit(e, common); a.out.Unfinished {
			return
		}
		if a.edited = e.Number; len(e.VPs) == 0 {
			a.changeCommon(e.Add, e.Remove)
		}
	}
}

func (a *applier) edit(e *edit.Edit, common []route.Addr) {
	var welcome []route.VP
	for _, name := range e.AddVPs {
		// One that was given paths of its own while it was removed keeps to those, as a new one would.
		if absent := a.absent(name, e); a.addVP(name).Routes.Tracked().IsEmpty() && absent {
			welcome = append(welcome, name)
		}
	}
	if a.trackAt(Tracking{VPs: welcome, Add: common}); len(welcome) > 0 {
		a.changeCommon(common, nil)
	}
	a.manage(&Entry{RemoveVPs: e.RemoveVPs})

	adding, removing := e.VPs, []route.VP(nil)
	for _, vp := range a.vps {
		if vp.Removed || slices.Contains(e.Except, vp.Name) || len(e.VPs) > 0 && !slices.Contains(e.VPs, vp.Name) {
			continue
		}
		if removing = append(removing, vp.Name); len(e.VPs) == 0 && !slices.Contains(e.Removed, vp.Name) {
			adding = append(adding, vp.Name)
		}
	}
	if a.trackAt(Tracking{VPs: adding, Add: e.Add}); !e.Wanted && len(e.Add) > 0 {
		for _, name := range e.VPs {
			a.noteOwn(a.VP(name), a.numbersOf(e.Add))
		}
	}
	a.trackAt(Tracking{VPs: removing, Remove: e.Remove, sparing: e.Withdrawn})
}

// trackAt is track, but with no vantage points it does nothing.
func (a *applier) trackAt(t Tracking) {
	if len(t.VPs) > 0 && len(t.Add)+len(t.Remove) > 0 {
		a.track(&t)
	}
}
