package listsync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

// seen is what a server's file was when it last read it, whether or not that was loaded.
type seen struct {
	Digest digest `cbor:"1,keyasint"`
	// Members are kept for exclusions. Release 0.1.0 kept those of destinations too, and nothing below.
	Members []string   `cbor:"2,keyasint,omitempty"`
	Written route.Time `cbor:"3,keyasint,omitempty"`
	// Load is the catalog's at the time.
	Load uint64 `cbor:"4,keyasint,omitempty"`
	// Warned says that the server reported the file as not in force.
	Warned bool `cbor:"5,keyasint,omitempty"`
	// Next takes its place if a change of exclusions that was sent turns out to have landed.
	Next *seen `cbor:"6,keyasint,omitempty"`
}

// memory is the file in which a server keeps that. The number in its name is the format.
type memory string

func memoryOf(dir, kind string) memory { return memory(filepath.Join(dir, "lists", kind+".1")) }

func (m memory) read(c *loaded) (last seen, err error) {
	data, err := os.ReadFile(string(m))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return last, err
	}
	if codec.Unmarshal(data, &last) != nil || last.Load > c.Load { // damaged, or of a catalog that was lost, is as good as lost
		last = seen{}
	}
	if next := last.Next; next != nil && next.Load == c.Load && next.Digest == c.Digest {
		return *next, nil
	}
	if last.Written == 0 && last.Digest != (digest{}) && last.Digest == c.Digest { // an older release has noted too little
		last.Load, last.Members = c.Load, union(last.Members, c.Members)
	}
	return last, nil
}

func (m memory) write(s seen) error {
	data, _ := codec.Marshal(s) // plain data always encodes
	return durable.WriteFile(string(m), data)
}

// asSeen is what to remember of the list, beside a record.
func (l *List) asSeen(c *loaded) seen {
	return seen{Digest: l.digest, Written: l.written, Load: c.Load}
}

// touched reports whether an operator has asked for a file that the server knew, and has given it a new date since.
func (l *List) touched(last seen) bool {
	return l.Asked && last.Digest == l.digest && last.Written != 0 && l.written > last.Written
}
