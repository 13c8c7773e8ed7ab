package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
)

// goneBack returns a shard that has gone on from a copy made between two stories, once their edits were forgotten.
// The catalog has kept none of their removals, as before the third cluster version, unless a story sets keepsRemovals.
func goneBack(t *testing.T, before, since func(*follower)) *follower {
	f, old := newFollower(t), newFollower(t)
	before(f)
	before(old)
	since(f)
	return f.goBackTo(old)
}

func (f *follower) goBackTo(old *follower) *follower {
	f.catchUp()
	f.round()
	f.catalog.Do(&catalog.Entry{ForgetEdits: f.Edited(), KeepRemovals: f.keepsRemovals})
	f.State, f.rows = old.State, old.rows
	for f.round(); f.Edited() < f.catalog.ForgottenEdits(); {
		f.round()
	}
	return f
}

func (f *follower) meet(vp route.VP) {
	f.round(new(lease.NewHolder(vp, probe.Process{Nonce: 1}, 0).Request(0)))
	f.catchUp()
}

func TestAnOldCopyGetsWhatWasGivenBackSince(t *testing.T) {
	goneBack(t, func(f *follower) {
		f.list(byHand, nil, 1, 2, 3, 4)
		f.meet("a")
		f.list(byHand, []route.VP{"a"}, -1, -2)
		f.catchUp()
	}, func(f *follower) { f.list(byHand, nil, 1) }).wantAt("a", 1, 3, 4)
}

func TestACopyFromBeforeTheUpgradeLosesWhatWasRemovedSince(t *testing.T) {
	goneBack(t, func(f *follower) {
		f.list(catalog.Entry{}, []route.VP{"a"}, 1)
		f.list(catalog.Entry{}, nil, 2, 3)
		f.Do(&shard.Entry{Now: start, Version: roster.FirstVersion, Edits: f.catalog.Edits()}, f.rows)
	}, func(f *follower) { f.list(byHand, nil, -2) }).wantAt("a", 1, 3)
}

func TestAnOldCopyLosesMoreRemovedPathsThanARollHolds(t *testing.T) {
	if n := afterALargeRemoval(t, rollAddrs+1, func(*follower) {}); n != 2*rollAddrs-1 {
		t.Errorf("it tracks %d paths", n)
	}
}

func TestAnOldCopyLosesALargeRemovalOfWhichOnePathWasImportedAgain(t *testing.T) {
	if n := afterALargeRemoval(t, rollAddrs+2, func(f *follower) { f.imports("a", 1) }); n != 2*rollAddrs-1 {
		t.Errorf("it tracks %d paths", n)
	}
}

// afterALargeRemoval counts the paths of a copy from before some of them were removed.
func afterALargeRemoval(t *testing.T, removed int, then func(*follower)) uint64 {
	all := bareRows(3 * rollAddrs)
	commit := func(f *follower, l catalog.Listing) {
		e := byHand
		e.Listing = &l
		f.catalog.Do(&e)
	}
	f := goneBack(t, func(f *follower) {
		commit(f, catalog.Listing{Add: all})
		f.meet("a")
		f.imports("a", 1, 2)
	}, func(f *follower) {
		commit(f, catalog.Listing{VPs: []route.VP{"a"}, Remove: all[:removed]})
		f.catchUp()
		then(f)
	})
	return f.VP("a").Routes.Tracked().GetCardinality()
}

func TestPathsImportedAtARemovedVantagePointOutlastALoss(t *testing.T) {
	remove := func(f *follower) {
		vps := []route.VP{"a"}
		f.catalog.Do(&catalog.Entry{Now: start, Wants: true, Rules: &catalog.RuleChange{VPs: vps, Removed: new(true)}, Edit: &edit.Edit{RemoveVPs: vps}})
	}
	f := goneBack(t, func(f *follower) {
		f.list(byHand, nil, 1, 2)
		f.meet("a")
		remove(f)
		f.catchUp()
		f.imports("a", 2, 3)
	}, func(f *follower) { f.list(byHand, nil, 4) })
	if f.wantAt("a", 2, 3); !f.VP("a").Routes.Unrouted().IsEmpty() {
		t.Error("it has dropped routes that its copy had")
	}
	f.State, f.rows = shard.NewInMemory()
	f.round()
	f.wantAt("a", 2, 3)
	remove(f)
	f.catalog.Do(&catalog.Entry{ForgetEdits: f.catalog.LastEdit()})
	f.round()
	f.wantAt("a")

	goneBack(t, func(f *follower) {
		f.list(byHand, []route.VP{"a"}, 1)
		f.catchUp()
	}, func(f *follower) {
		remove(f)
		f.catchUp()
		f.imports("a", 2)
	}).wantAt("a", 2)
}

func TestAnOldCopyLosesAVantagePointsOwnDestinationsThatWereRemovedSince(t *testing.T) {
	goneBack(t, func(f *follower) {
		f.list(byHand, []route.VP{"a"}, 1, 2)
		f.catchUp()
		f.imports("a", 3, 4)
	}, func(f *follower) { f.list(byHand, []route.VP{"a"}, -1, -3) }).wantAt("a", 2, 4)
}

func TestACopyFromBeforeALossKeepsTheImportsThatWereLost(t *testing.T) {
	f, best := newFollower(t), newFollower(t)
	for _, f := range []*follower{f, best} {
		f.list(byHand, []route.VP{"a"}, 1)
		f.catchUp()
	}
	best.imports("a", 2)
	f.Do(&shard.Entry{Now: start, Version: roster.LatestVersion, Lost: start}, f.rows)
	f.list(byHand, []route.VP{"a"}, 3)
	f.goBackTo(best).wantAt("a", 1, 2, 3)
}

func TestARemovalAndAnImportBetweenTwoRollsOutlastALoss(t *testing.T) {
	f := newFollower(t)
	f.list(byHand, nil, 1, 2)
	f.meet("c")
	f.list(byHand, []route.VP{"c"}, -1)
	f.commit(&shard.Entry{Now: start, Edits: f.catalog.Edits()})
	f.imports("c", 1)
	f.round()
	f.State, f.rows = shard.NewInMemory()
	f.catchUp()
	f.wantAt("c", 1, 2)
}

// afterABetterCopy returns a shard that lost everything after a path was removed, and then went on from a copy that has the path.
func afterABetterCopy(t *testing.T, add func(*follower)) *follower {
	return goneBack(t, func(f *follower) {
		f.list(byHand, []route.VP{"a"}, 1)
		add(f)
		f.catchUp()
	}, func(f *follower) {
		f.list(byHand, []route.VP{"a"}, -2)
		f.catchUp()
		f.State, f.rows = shard.NewInMemory()
	})
}

func TestABetterCopyAtASecondLossLosesADestinationThatWasRemoved(t *testing.T) {
	afterABetterCopy(t, func(f *follower) { f.list(byHand, []route.VP{"a"}, 2) }).wantAt("a", 1)
}

func TestAListRemovesARowThatAnOldCopyHadAsAnImport(t *testing.T) {
	f := goneBack(t, func(f *follower) {
		f.list(byList, nil, 1)
		f.meet("a")
		f.imports("a", 2, 3)
		f.round()
	}, func(f *follower) {
		f.list(byHand, nil, -2)
		f.list(byList, nil, 2, 3)
	})
	f.list(byList, nil, -2, -3)
	f.catchUp()
	f.wantAt("a", 1, 3)
}

func TestAListRemovesARowThatLeftAndCameBackSinceACopyFromBeforeTheUpgrade(t *testing.T) {
	f, old := newFollower(t), newFollower(t)
	for f, by := range map[*follower]catalog.Entry{f: byList, old: {}} { // the upgrade gives the list its rows
		f.list(catalog.Entry{}, []route.VP{"a"}, 1)
		f.list(by, nil, 2, 3)
	}
	old.Do(&shard.Entry{Now: start, Version: roster.FirstVersion, Edits: old.catalog.Edits()}, old.rows)
	f.catchUp()
	for _, change := range []int{-2, 2} {
		f.list(byList, nil, change)
		f.catchUp()
	}
	f.State, f.rows = old.State, old.rows
	f.catchUp()
	f.wantAt("a", 1, 2, 3)
	f.list(byList, nil, -2)
	f.catchUp()
	f.wantAt("a", 1, 3)
}

func TestAnOldCopyLosesWhatWasRemovedFromALongListOfItsOwn(t *testing.T) {
	all, at := bareRows(2*rollAddrs), []route.VP{"a"}
	goneBack(t, func(f *follower) { f.keepsRemovals = true; f.edit(catalog.Listing{VPs: at, Add: all}) },
		func(f *follower) { f.edit(catalog.Listing{VPs: at, Remove: all[:1]}) }).wantRowsFrom("a", 1, len(all))
}

func TestABetterCopyAtASecondLossLosesAnImportThatWasRemoved(t *testing.T) {
	afterABetterCopy(t, func(f *follower) { f.keepsRemovals = true; f.imports("a", 2) }).wantAt("a", 1)
}

// The last of them is also the last edit that was forgotten, and each takes an entry of its own.
func TestAnOldCopyGetsItsListsAfterRemovalsThatTakeManyEntries(t *testing.T) {
	all, at := bareRows(3*editedAtOnce), []route.VP{"c"}
	goneBack(t, func(f *follower) {
		f.keepsRemovals = true
		f.edit(catalog.Listing{VPs: at, Add: all[:len(all)-1]})
	}, func(f *follower) {
		f.edit(catalog.Listing{VPs: at, Add: all[len(all)-1:]})
		f.edit(catalog.Listing{VPs: at, Remove: all[:editedAtOnce]})
		f.edit(catalog.Listing{VPs: at, Remove: all[editedAtOnce : 2*editedAtOnce]})
	}).wantRowsFrom("c", 2*editedAtOnce, len(all))
}
