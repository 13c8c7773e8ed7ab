package chaos

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"changewatch.dev/changewatch/internal/replica/store"
)

type table = btreemap.BTreeMap[string, []byte]

// disk is a store.Disk that can lose power.
type disk struct {
	rows
	synced   *table
	unsynced []*batch
}

func newDisk() *disk { return diskOf(btreemap.New[string, []byte](8, strings.Compare)) }

func diskOf(t *table) *disk { return &disk{rows: rows{t.Clone()}, synced: t.Clone()} }

// afterPowerLoss returns a disk with what was synced, and the first few batches after that.
func (d *disk) afterPowerLoss(survivors int) *disk {
	t := d.synced.Clone()
	for _, b := range d.unsynced[:survivors] {
		b.applyTo(t)
	}
	return diskOf(t)
}

func (d *disk) Batch() store.Batch { return &batch{disk: d} }
func (d *disk) Bulk() store.Batch  { return d.Batch() }
func (d *disk) View() store.View   { return rows{d.Clone()} }

type rows struct{ *table }

func (rows) Close() {}

func (r rows) Get(key []byte) ([]byte, error) {
	_, value, _ := r.table.Get(string(key))
	return bytes.Clone(value), nil
}

func (r rows) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	for key, value := range r.Ascend(btreemap.GE(string(lo)), btreemap.LT(string(hi))) {
		if !visit([]byte(key), value) {
			break
		}
	}
	return nil
}

type batch struct {
	disk    *disk
	changes []change
}

// change sets the row at lo, or without a value deletes the rows from lo up to hi.
type change struct {
	lo, hi string
	value  []byte
}

func (b *batch) Set(key, value []byte) {
	b.changes = append(b.changes, change{lo: string(key), value: append([]byte{}, value...)})
}

func (b *batch) Delete(key []byte) { b.DeleteRange(key, slices.Concat(key, []byte{0})) }

func (b *batch) DeleteRange(lo, hi []byte) {
	b.changes = append(b.changes, change{lo: string(lo), hi: string(hi)})
}

// Commit, like Pebble's, does not sync for an empty batch.
func (b *batch) Commit(sync bool) error {
	d := b.disk
	if len(b.changes) == 0 {
		return nil
	}
	b.applyTo(d.table)
	if d.unsynced = append(d.unsynced, b); sync {
		for _, earlier := range d.unsynced {
			earlier.applyTo(d.synced)
		}
		d.unsynced = nil
	}
	return nil
}

func (b *batch) applyTo(t *table) {
	for _, c := range b.changes {
		if c.value != nil {
			t.ReplaceOrInsert(c.lo, c.value)
			continue
		}
		var keys []string
		for key := range t.Ascend(btreemap.GE(c.lo), btreemap.LT(c.hi)) {
			keys = append(keys, key)
		}
		for _, key := range keys {
			t.Delete(key)
		}
	}
}
