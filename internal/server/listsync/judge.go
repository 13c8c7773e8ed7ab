package listsync

import "slices"

// mostEarlier is how many versions of a list are known for old ones.
const mostEarlier = 1000

// A verdict is what to do with a file that differs from what the cluster has.
type verdict int

const (
	// edited files are sent.
	edited verdict = iota
	// inherited files were sent by release 0.1.0, and are only recorded.
	inherited
	// stale files are old copies.
	stale
	// unsure files hold exclusions, and may be either an edit or an old copy. Their networks are added, and none is lifted.
	unsure
)

// judge tells an edit from an old copy. A file's time is good evidence that it is old, and poor evidence that it is new:
// a machine that is set up afresh gives today's date to any copy.
func (l *List) judge(c *loaded, last seen) verdict {
	remembers, sent := last.Digest != digest{}, last.Digest == l.digest
	later, earlier := l.written > c.Written, l.written < c.Written
	switch first := c.Digest == (digest{}); {
	case first && sent:
		return inherited
	case first:
		return edited
	case l.begun: // another server has loaded its own since
		return stale
	case last.Digest == c.Digest: // the file has changed here, if only back to what it was
		return edited
	case sent && c.Inherited && later && !c.knows(l.digest):
		return inherited
	case l.Asked && (later || c.Unfinished && c.By == l.Server): // another server's load may be under way
		return edited
	case sent || c.knows(l.digest):
		return stale
	case earlier && remembers && l.Kind == "exclusions":
		return unsure
	case earlier:
		return stale
	case l.Kind == "exclusions" && !remembers && !l.Asked && c.By != l.Server && len(without(c.Members, l.members)) > 0:
		return unsure
	}
	return edited
}

// after returns what the catalog must hold before the list's first part is sent.
func (l *List) after(c *loaded, last seen, v verdict) loaded {
	next := loaded{Digest: l.digest, Written: l.written, By: l.Server, Load: c.Load + 1, Members: l.members, Earlier: noting(c.Earlier, c.Digest), Added: c.Added}
	if next.Inherited = v == inherited; next.Inherited {
		return next
	}
	before := c.Members
	if last.Digest != (digest{}) && !c.knows(last.Digest) {
		if c.Inherited { // from another server's copy, which says nothing of what has left this one
			before = nil
		}
		if before = union(before, last.Members); last.Digest != l.digest {
			next.Earlier = noting(next.Earlier, last.Digest)
		}
	}
	next.Members, next.Unfinished = union(before, l.members), true
	return next
}

// noting returns a list of versions with one more, and without the oldest if it is full.
func noting(versions []digest, d digest) []digest {
	if d == (digest{}) {
		return versions
	}
	return append(slices.Clone(versions[max(len(versions)+1-mostEarlier, 0):]), d)
}

// without returns the members that a sorted list lacks.
func without(members, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(members), func(member string) bool {
		_, found := slices.BinarySearch(sorted, member)
		return found
	})
}
