package prober

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

// exclusionsFile keeps what a prober remembers across a restart, which a restore calls for when it ends the credentials.
type exclusionsFile struct {
	path string
	kept *probe.Remembered
}

// openExclusions returns a usable file even with an error.
func openExclusions(dir string) (*exclusionsFile, error) {
	f := &exclusionsFile{filepath.Join(dir, "remembered-exclusions"), &probe.Remembered{}}
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return f, err
	}
	// One flipped bit could make a network of half the Internet.
	body, whole := spool.Unframe(data)
	if !whole {
		return f, fmt.Errorf("%s is damaged", f.path)
	}
	return f, codec.Unmarshal(body, f.kept)
}

func (f *exclusionsFile) keep(r *probe.Remembered) error {
	if r != f.kept && (r.At != f.kept.At || r.Restraints != f.kept.Restraints || !slices.Equal(r.Excluded, f.kept.Excluded)) {
		body, _ := codec.Marshal(r) // plain data always encodes
		if err := durable.WriteFile(f.path, spool.Frame(body)); err != nil {
			return err
		}
	}
	f.kept = r
	return nil
}
