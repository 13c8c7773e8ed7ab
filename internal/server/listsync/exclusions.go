package listsync

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// ErrUnsure says that networks from other copies of the exclusions are still in force.
var ErrUnsure = errors.New("it lacks excluded networks that this server did not see leave it, and they stay; to lift them, touch the file and reload")

// exclusionsChange returns what a file of exclusions adds and lifts.
//
// No date or digest can prove that a copy is the newest, so copies are not ranked. Any that may be new adds its networks.
// A network is lifted only by a server that saw it leave its own file, after the list last changed.
func (l *List) exclusionsChange(c *loaded, last seen, excluded []string) (add, lift []string) {
	remembers := last.Digest != digest{}
	since := remembers && last.Load == c.Load || l.written > c.Written
	finishing := c.Unfinished && c.Digest == l.digest
	switch {
	case finishing, since && l.touched(last) && last.Warned:
		lift = without(c.Members, l.members)
	case last.Digest == l.digest && !l.touched(last), !since && c.knows(l.digest):
		return nil, nil
	case since && (last.Written != 0 || last.Load != 0 && !c.Inherited):
		// Under release 0.1.0 another server may have lifted them long ago, and they may have been excluded again by hand.
		lift = within(without(last.Members, l.members), c.Members)
	}
	add = without(l.members, c.Members)
	switch {
	case !remembers && c.Load > 0 && !finishing: // what was done by hand must stand, also once this copy is corrected
		return without(add, excluded), lift
	case len(add)+len(lift) > 0:
		return l.members, lift
	}
	return nil, nil
}

// sendExclusions is Send for them. The change and its record are one entry.
func (l *List) sendExclusions(ctx context.Context, r *record, m memory, last seen) (changed bool, err error) {
	excluded, next := networks(r.excluded), r.loaded
	if id := r.host.RestoredAs(); next.Restore != id { // the lost cluster may have gone back to any of them
		next.Earlier, next.Restore = nil, id
	}
	if next.Unfinished { // an older release recorded networks before it added them
		next.Members = within(next.Members, excluded)
	}
	if last.Written == 0 && last.Digest != (digest{}) && (next.Load == 0 || next.Inherited && l.written > next.Written && !next.knows(last.Digest)) {
		// Release 0.1.0 kept no record. The latest file that it sent stands for one.
		next = next.replacedBy(last.Digest, last.Members)
		next.Written, next.Inherited, last.Load = l.written, true, next.Load
	}
	now := l.asSeen(&next)
	now.Members = l.members
	if !l.begun {
		add, lift := l.exclusionsChange(&next, last, without(excluded, networks(r.unclaimed)))
		if changed = len(add)+len(lift) > 0; changed {
			next = next.replacedBy(l.digest, union(without(next.Members, lift), add))
			if last.Digest != (digest{}) { // a server with no memory saw no edit, so it outdates no other copy
				next.Written = l.read
			}
			now.Load, last.Next, last.Load = next.Load, &now, min(last.Load, r.Load)
			if err = m.write(last); err == nil {
				err = r.exclude(ctx, &api.UpdateExclusionsRequest{Add: add, Remove: lift}, next)
			}
		} else {
			if last.Next != nil && last.Next.Load > r.Load { // a change that was given up must not land after all
				next.Load++
			}
			if !next.knows(l.digest) {
				next.Earlier = noting(next.Earlier, l.digest)
			}
			now.Load, err = next.Load, r.write(ctx, next)
		}
		if err != nil {
			return false, err
		}
	}
	var verdict error
	if len(within(without(next.Members, l.members), excluded)) > 0 {
		verdict = ErrUnsure
	} else if len(without(without(l.members, next.Members), excluded)) > 0 {
		verdict = ErrStale
	}
	if now.Warned = verdict != nil; !l.begun {
		if err := m.write(now); err != nil {
			return changed, err
		}
	}
	l.begun, l.Unsure = true, errors.Is(verdict, ErrUnsure)
	return changed, verdict
}

// replacedBy returns the record of the next version of the exclusions.
func (c *loaded) replacedBy(d digest, members []string) loaded {
	return loaded{Digest: d, Written: c.Written, Load: c.Load + 1, Members: members, Earlier: noting(c.Earlier, c.Digest), Restore: c.Restore}
}

func (r *record) exclude(ctx context.Context, req *api.UpdateExclusionsRequest, next loaded) error {
	data, _ := codec.Marshal(next) // plain data always encodes
	guard := catalog.GuardOf(r.key, r.stored)
	guard.Step = &catalog.Swap{Key: r.key, Old: r.stored, New: data}
	_, err := r.host.UpdateExclusions(context.WithValue(ctx, termsKey{}, terms{guard: guard}), req)
	return err
}

// networks returns prefixes as sorted members.
func networks(prefixes []netip.Prefix) []string {
	members := make([]string, len(prefixes))
	for i, p := range prefixes {
		members[i] = p.String()
	}
	slices.Sort(members)
	return members
}

// within returns the members that a sorted list has too.
func within(members, sorted []string) []string { return without(members, without(members, sorted)) }
