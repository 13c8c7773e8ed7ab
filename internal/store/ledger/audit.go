package ledger

// Audit is what random looks have shown of the paths that a round does not report, in one shard or added up over several.
// It is zero for a round from before format 3.
type Audit struct {
	// Shards counts those that have given their word, and Blind those of them that cannot tell.
	Shards int `cbor:"1,keyasint,omitempty"`
	Blind  int `cbor:"2,keyasint,omitempty"`
	// Candidates counts the paths that may have moved, reported or not, and Open those that are not reported.
	Candidates int `cbor:"3,keyasint,omitempty"`
	Open       int `cbor:"4,keyasint,omitempty"`
	// Of the open ones, InPlace were seen to have stayed and Moved to have moved. Unknown are left out of the sample.
	InPlace int `cbor:"5,keyasint,omitempty"`
	Moved   int `cbor:"6,keyasint,omitempty"`
	Unknown int `cbor:"7,keyasint,omitempty"`
	// Misses counts the looks that found a path moved. It may have been reported since.
	Misses int `cbor:"8,keyasint,omitempty"`
	// Unrouted counts the paths that had no route, so that nothing can show whether they moved.
	Unrouted int `cbor:"9,keyasint,omitempty"`
	// Stride is about how many paths one look stands for, where the sample is thinnest.
	Stride float64 `cbor:"10,keyasint,omitempty"`
}

// Counts returns its whole numbers, in the order in which they are stored.
func (a *Audit) Counts() []*int {
	return []*int{&a.Shards, &a.Blind, &a.Candidates, &a.Open, &a.InPlace, &a.Moved, &a.Unknown, &a.Misses, &a.Unrouted}
}

// Add adds the audit of other paths.
func (a *Audit) Add(o Audit) {
	theirs := o.Counts()
	for i, n := range a.Counts() {
		*n += *theirs[i]
	}
	a.Stride = max(a.Stride, o.Stride)
}
