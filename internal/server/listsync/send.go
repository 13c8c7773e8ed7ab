package listsync

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"changewatch.dev/changewatch/api"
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

// ErrUnsure says that a file of exclusions was loaded only in part.
var ErrUnsure = errors.New("it may be an old copy, so its networks were added and none was lifted; to load it whole, touch the file and reload")

// loaded is what the catalog remembers of a list.
type loaded struct {
	Digest  digest     `cbor:"1,keyasint"`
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
	// Added are the versions that were found unsure.
	Added []digest `cbor:"9,keyasint,omitempty"`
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
		if err := l.begin(ctx, r, last); err != nil {
			return false, err
		}
	}
	l.begun, l.Unsure = true, false
	if remembered != l.digest {
		data, _ := codec.Marshal(seen{Digest: l.digest}) // plain data always encodes
		if err := durable.WriteFile(memory, data); err != nil {
			return false, err
		}
	}
	if !r.Unfinished {
		return false, nil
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
	next := r.loaded
	switch v := l.judge(&r.loaded, last); v {
	case stale:
		if !r.knows(l.digest) { // so that it is still known once its server has lost its disk
			next.Earlier = noting(r.Earlier, l.digest)
			if err := r.write(ctx, next); err != nil {
				return err
			}
		}
		return ErrStale
	case unsure:
		if !slices.Contains(r.Added, l.digest) {
			if _, err := r.host.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: without(l.members, r.Members)}); err != nil {
				return err
			}
			next.Added = noting(r.Added, l.digest)
			if err := r.write(ctx, next); err != nil {
				return err
			}
		}
		l.Unsure = true
		return ErrUnsure
	default:
		return r.write(ctx, l.after(&r.loaded, last, v))
	}
}

// record is one list's setting in the catalog.
type record struct {
	host   Host
	key    string
	stored []byte
	loaded
	// progress is a setting of its own, since the record may be long.
	progress []byte
}

func (r *record) progressKey() string { return r.key + "/progress" }

func (r *record) read(ctx context.Context) error {
	if _, err := r.host.ReadCatalog(ctx, func(c *catalog.State) { r.stored, r.progress = c.Setting(r.key), c.Setting(r.progressKey()) }); err != nil || r.stored == nil {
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
