package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"
)

// MemRows keeps rows in memory, for simulations and tests. It is a kv.Reader and a kv.Writer whose changes show at once.
type MemRows struct {
	tree *btreemap.BTreeMap[string, []byte]
}

// NewMemRows returns an empty set of rows.
func NewMemRows() *MemRows { return &MemRows{btreemap.New[string, []byte](32, strings.Compare)} }

// Get implements kv.Reader.
func (m *MemRows) Get(key []byte) ([]byte, error) {
	_, value, _ := m.tree.Get(string(key))
	return slices.Clone(value), nil
}

// Scan implements kv.Reader.
func (m *MemRows) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	var buf []byte
	m.tree.AscendFunc(btreemap.GE(string(lo)), btreemap.LT(string(hi)), func(key string, value []byte) bool {
		buf = append(buf[:0], key...)
		return visit(buf, value)
	})
	return nil
}

// Set implements kv.Writer.
func (m *MemRows) Set(key, value []byte) {
	m.tree.ReplaceOrInsert(string(key), append([]byte{}, value...))
}

// Delete implements kv.Writer.
func (m *MemRows) Delete(key []byte) { m.tree.Delete(string(key)) }

// DeleteRange implements kv.Writer.
func (m *MemRows) DeleteRange(lo, hi []byte) {
	var keys [][]byte
	_ = m.Scan(lo, hi, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		m.Delete(key)
	}
}
