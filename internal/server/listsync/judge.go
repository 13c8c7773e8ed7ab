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
)

// judge tells an edit from an old copy, for the lists that are loaded whole or not at all. A file's time is good evidence
// that it is old, and poor evidence that it is new: a machine that is set up afresh gives today's date to any copy.
func (l *List) judge(c *loaded, last seen) verdict {
	remembers, same, later := last.Digest != digest{}, last.Digest == l.digest, l.written > c.Written
	switch first := c.Digest == (digest{}); {
	case first && same:
		return inherited
	case first:
		return edited
	case l.begun: // another server has loaded its own since
		return stale
	case last.Digest == c.Digest && last.Load == c.Load: // the file has changed here, if only back to what it was
		return edited
	case same && c.Inherited && later && !c.knows(l.digest):
		return inherited
	case l.Asked && c.Unfinished && c.By == l.Server: // another server's load may be under way
		return edited
	case later && (l.touched(last) || l.Asked && remembers && !same):
		return edited
	case same || c.knows(l.digest) || l.written < c.Written:
		return stale
	}
	return edited
}

// after returns what the catalog must hold before the list's first part is sent.
func (l *List) after(c *loaded, last seen, v verdict) loaded {
	next := loaded{Digest: l.digest, Written: l.written, By: l.Server, Load: c.Load + 1, Members: l.members, Earlier: noting(c.Earlier, c.Digest)}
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
