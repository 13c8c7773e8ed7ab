package listsync

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

// Host is the server that reads the files. Its Commit must give each entry the Guard of its context.
type Host interface {
	Cluster
	ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error)
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
}

// ErrStale refuses an old copy of a list.
var ErrStale = errors.New("the cluster has had another version of it since this file was written; to load this one, touch the file and reload")

// mostEarlier is how many versions of a list are known for old ones.
const mostEarlier = 1000

// loaded is what the catalog remembers of a list.
type loaded struct {
	Digest  digest     `cbor:"1,keyasint"`
	Written route.Time `cbor:"2,keyasint"`
	Earlier []digest   `cbor:"3,keyasint,omitempty"`
	// Members may have been added from a file and not removed since. While it is Unfinished, that includes those of earlier versions.
	Members    []string `cbor:"4,keyasint,omitempty"`
	Unfinished bool     `cbor:"5,keyasint,omitempty"`
}

func (c *loaded) knows(d digest) bool { return d == c.Digest || slices.Contains(c.Earlier, d) }

// seen is the version of a list that a server last had in force. The number in its file's name is the format.
type seen struct {
	Digest digest `cbor:"1,keyasint"`
	// Members were kept here by release 0.1.0.
	Members []string `cbor:"2,keyasint,omitempty"`
}

func readSeen(path string) (last seen, err error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return last, err
	}
	if codec.Unmarshal(data, &last) != nil { // damaged is as good as lost
		last = seen{}
	}
	return last, nil
}

// newer tells an edit from an old copy, for a file that differs from what the cluster has.
func (l *List) newer(c *loaded, last seen) bool {
	switch {
	case l.begun: // another server has loaded its own since
		return false
	case last.Digest == c.Digest: // the file has changed here, if only back to what it was
		return true
	case !c.knows(l.digest) && l.digest != last.Digest:
		return true
	}
	return l.Asked && (c.Unfinished || l.written > c.Written)
}

// Send brings the cluster up to date with the list, and reports whether it had changed. After a failure it may be called again.
// The server keeps its own part of the memory in dir.
func (l *List) Send(ctx context.Context, to Host, dir string) (changed bool, err error) {
	memory := filepath.Join(dir, "lists", l.Kind+".1")
	last, err := readSeen(memory)
	if err != nil {
		return false, err
	}
	remembered := last.Digest
	if same, err := l.sentByFirstRelease(last); err != nil {
		return false, err
	} else if same {
		last.Digest = l.digest
	}
	r := &record{host: to, key: "list/" + l.Kind}
	if err := r.read(ctx); err != nil {
		return false, err
	}
	if r.Digest != l.digest {
		if !l.newer(&r.loaded, last) && r.stored != nil {
			return false, ErrStale
		}
		if err := r.write(ctx, l.after(&r.loaded, last)); err != nil {
			return false, err
		}
	}
	l.begun = true
	if remembered != l.digest {
		data, _ := codec.Marshal(seen{Digest: l.digest}) // plain data always encodes
		if err := durable.WriteFile(memory, data); err != nil {
			return false, err
		}
	}
	if !r.Unfinished {
		return false, nil
	}
	gone := slices.DeleteFunc(r.Members, func(member string) bool {
		_, stays := slices.BinarySearch(l.members, member)
		return stays
	})
	if err := l.call(context.WithValue(ctx, guardKey{}, catalog.GuardOf(r.key, r.stored)), to, gone); err != nil {
		return true, err
	}
	return true, r.write(ctx, loaded{Digest: r.Digest, Written: r.Written, Earlier: r.Earlier, Members: l.members})
}

// after returns what the catalog must hold before the list's first part is sent.
func (l *List) after(c *loaded, last seen) loaded {
	next := loaded{Digest: l.digest, Written: l.written, Members: union(c.Members, l.members), Unfinished: true}
	if !c.knows(last.Digest) {
		next.Members = union(next.Members, last.Members)
	}
	if c.Digest == (digest{}) {
		next.Unfinished = last.Digest != l.digest // or else an earlier release has sent it
		return next
	}
	next.Earlier = append(slices.Clone(c.Earlier[max(len(c.Earlier)+1-mostEarlier, 0):]), c.Digest)
	return next
}

type guardKey struct{}

// Guard returns the condition, if any, of the writes made under ctx. It keeps a late part of a list from landing after a newer list.
func Guard(ctx context.Context) *catalog.Guard {
	guard, _ := ctx.Value(guardKey{}).(*catalog.Guard)
	return guard
}

// record is one list's setting in the catalog.
type record struct {
	host   Host
	key    string
	stored []byte
	loaded
}

func (r *record) read(ctx context.Context) error {
	if _, err := r.host.ReadCatalog(ctx, func(c *catalog.State) { r.stored = c.Setting(r.key) }); err != nil || r.stored == nil {
		return err
	}
	return codec.Unmarshal(r.stored, &r.loaded)
}

func (r *record) write(ctx context.Context, next loaded) error {
	data, _ := codec.Marshal(next) // plain data always encodes
	out, err := r.host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: r.key, Old: r.stored, New: data}})
	if err != nil {
		return err
	}
	if !out.Swapped {
		return catalog.ErrOvertaken
	}
	r.stored, r.loaded = data, next
	return nil
}
