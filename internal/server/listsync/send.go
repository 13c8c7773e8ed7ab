package listsync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Host is the server that reads the files. Its Commit must give each entry the Guard of its context.
type Host interface {
	Cluster
	ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error)
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
	// RestoredAs is the cluster's id if it began from a backup, and otherwise zero. It is known once the catalog has been read.
	RestoredAs() uint64
}

// ErrStale refuses an old copy of a list.
var ErrStale = errors.New("the cluster has had another version of it since this file was written; to load this one, touch the file and reload")

// loaded is what the catalog remembers of a list.
type loaded struct {
	Digest digest `cbor:"1,keyasint"`
	// Written is the date of its file. For exclusions it is when a server last saw them edited.
	Written route.Time `cbor:"2,keyasint"`
	Earlier []digest   `cbor:"3,keyasint,omitempty"`
	// Members may have been added from a file and not removed since. While it is Unfinished, that includes those of earlier versions.
	Members    []string `cbor:"4,keyasint,omitempty"`
	Unfinished bool     `cbor:"5,keyasint,omitempty"`
	// By is the server whose file it was, and Load counts the versions.
	By   string `cbor:"6,keyasint,omitempty"`
	Load uint64 `cbor:"7,keyasint,omitempty"`
	// Inherited says that nothing has been sent since release 0.1.0, where another server may have sent a later version.
	Inherited bool `cbor:"8,keyasint,omitempty"`
	// Restore is the RestoredAs of the cluster that saw the Earlier exclusions replaced.
	Restore uint64 `cbor:"9,keyasint,omitempty"`
}

func (c *loaded) knows(d digest) bool { return d == c.Digest || slices.Contains(c.Earlier, d) }

// Send brings the cluster up to date with the list, and reports whether it had changed. After a failure it may be called again.
// The server keeps its own part of the memory in dir.
func (l *List) Send(ctx context.Context, to Host, dir string) (changed bool, err error) {
	r, m := &record{host: to, key: "list/" + l.Kind}, memoryOf(dir, l.Kind)
	if err := r.read(ctx); err != nil {
		return false, err
	}
	last, err := m.read(&r.loaded)
	if err != nil {
		return false, err
	}
	if l.Kind == "exclusions" {
		return l.sendExclusions(ctx, r, m, last)
	}
	if err := l.recognise(&r.loaded, &last); err != nil {
		return false, err
	}
	if r.key == catalog.ListKey && (r.Digest != l.digest || r.Unfinished) {
		if err := NeedWants(ctx, to); err != nil {
			return false, err
		}
	}
	if err := l.presumeLoaded(ctx, r, last); err != nil {
		return false, err
	}
	if r.Digest != l.digest {
		if err = l.begin(ctx, r, last); err != nil && !errors.Is(err, ErrStale) {
			return false, err
		}
	}
	if !l.begun {
		if err := m.write(l.asSeen(&r.loaded)); err != nil {
			return false, err
		}
	}
	if l.begun = true; err != nil || !r.Unfinished {
		return false, err
	}
	if err := l.sendRest(ctx, r); err != nil {
		return true, err
	}
	next := r.loaded
	next.Members, next.Unfinished = l.members, false
	return true, r.write(ctx, next)
}

// begin makes the list the catalog's version, or says why not.
func (l *List) begin(ctx context.Context, r *record, last seen) error {
	if v := l.judge(&r.loaded, last); v != stale {
		return r.write(ctx, l.after(&r.loaded, last, v))
	}
	next := r.loaded
	if !r.knows(l.digest) { // so that it is still known once its server has lost its disk
		next.Earlier = noting(r.Earlier, l.digest)
	}
	return cmp.Or(r.write(ctx, next), ErrStale)
}

// record is one list's setting in the catalog.
type record struct {
	host   Host
	key    string
	stored []byte
	loaded
	// progress is a setting of its own, since the record may be long.
	progress []byte
	// excluded are all the networks that are, by hand too. unclaimed are those that only a prober brought back after a restore.
	excluded, unclaimed []netip.Prefix
	// inherited are the destinations, sorted, while they are as release 0.1.0 left them.
	inherited []route.Addr
}

func (r *record) progressKey() string { return r.key + "/progress" }

func (r *record) read(ctx context.Context) error {
	_, err := r.host.ReadCatalog(ctx, func(c *catalog.State) {
		r.stored, r.progress, r.excluded = c.Setting(r.key), c.Setting(r.progressKey()), c.Rules().Excluded
		if r.unclaimed = c.Rules().Unclaimed; c.CommonIsOfFormat1() {
			r.inherited = c.Common()
		}
	})
	if err != nil || r.stored == nil {
		return err
	}
	return codec.Unmarshal(r.stored, &r.loaded)
}

func (r *record) write(ctx context.Context, next loaded) error {
	data, _ := codec.Marshal(next) // plain data always encodes
	if bytes.Equal(data, r.stored) {
		return nil
	}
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
