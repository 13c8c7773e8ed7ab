package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Write appends the book's stored form, which is that of its memory.
func (b *Book) Write(w *blob.Writer) {
	w.Uint(uint64(b.size))
	w.Bool(b.retracts)
	w.Bytes(b.sealed)
	w.Bytes(b.recent)
}

// Read reverses Write.
func Read(in *blob.Reader) *Book {
	return &Book{size: in.Below(blob.Trusted), retracts: in.Bool(), sealed: slices.Clone(in.Bytes()), recent: slices.Clone(in.Bytes())}
}

func (d *Detour) pack(w *blob.Writer) {
	w.Int(int64(d.Seen))
	w.Uint(uint64(d.Stop))
	w.Uint(uint64(d.Code))
	w.Bytes([]byte(d.VP))
	w.Addr(d.Join)
	for _, hops := range [...][]route.Addr{d.Before, d.Old, d.New, d.After} {
		w.Len(len(hops))
		for _, hop := range hops {
			w.Addr(hop)
		}
	}
	w.Len(len(d.Networks))
	last := route.ASN(0)
	for _, as := range d.Networks {
		w.Uint(uint64(as ^ last))
		last = as
	}
}

// unpack reads a detour into the memory that d has.
func (d *Detour) unpack(in *blob.Reader) {
	d.Seen, d.Stop, d.Code = int(in.Int()), route.Stop(in.Uint()), uint8(in.Uint())
	if vp := in.Bytes(); string(d.VP) != string(vp) {
		d.VP = route.VP(vp)
	}
	d.Join = in.Addr()
	for _, hops := range [...]*[]route.Addr{&d.Before, &d.Old, &d.New, &d.After} {
		*hops = (*hops)[:0]
		for range in.Len() {
			*hops = append(*hops, in.Addr())
		}
	}
	d.Networks = d.Networks[:0]
	as := route.ASN(0)
	for range in.Len() {
		as ^= route.ASN(in.Uint())
		d.Networks = append(d.Networks, as)
	}
}

// clone returns a copy that shares no memory with d. Its empty lists are nil.
func (d *Detour) clone() Detour {
	c := *d
	c.Before, c.Old, c.New, c.After = slices.Concat(d.Before), slices.Concat(d.Old), slices.Concat(d.New), slices.Concat(d.After)
	c.Networks = slices.Concat(d.Networks)
	return c
}
