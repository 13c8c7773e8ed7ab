package ledger

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Write appends the account's stored form.
func (a *Account) Write(w *blob.Writer) {
	w.Uint(a.Version)
	w.Int(int64(a.PendingSince))
	for s, n := range a.Counts() {
		if n > 0 {
			w.Len(s)
			w.Bitmap(a.Paths(State(s)))
		}
	}
	w.Len(int(None))
}

// Read reverses Write.
func Read(r *blob.Reader) *Account {
	a := &Account{}
	version, since := r.Uint(), route.Time(r.Int())
	for s := r.Below(int(States)); s != int(None); s = r.Below(int(States)) {
		a.Move(r.Bitmap(), State(s), version, since)
	}
	a.Version = version
	if a.books != nil {
		a.books.trail = trail{floor: version}
	}
	return a
}
