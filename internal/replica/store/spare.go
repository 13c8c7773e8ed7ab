package store

import "changewatch.dev/changewatch/internal/store/kv"

// The Server and Replica records share tables with the catalog, and no shard can be read without them. So they have spares in another.
func spareKey(key []byte) []byte { return append([]byte{'z'}, key...) }

func setTwice(w kv.Writer, key, value []byte) {
	w.Set(key, value)
	w.Set(spareKey(key), value)
}

// WithSpares returns a view that gives the spare of a record which cannot be read.
func WithSpares(view View) View { return spared{view} }

type spared struct{ View }

func (v spared) Get(key []byte) ([]byte, error) {
	value, err := v.View.Get(key)
	if err == nil {
		return value, nil
	}
	// A group has no record until its log is first cut. If it had one after all, its log does not begin at the Origin, which shows.
	if spare, failure := v.View.Get(spareKey(key)); failure == nil && (spare != nil || key[0] == 'g') {
		return spare, nil
	}
	return nil, err
}
