package pool

// KeepToFirstVersion drops what a shard works out at any time, but may tell only from the second cluster version.
func (r *Report) KeepToFirstVersion() {
	r.Resting = 0
	for i := range r.Tallies {
		t := &r.Tallies[i]
		t.Removed, t.Hosting.Mended = false, false
		for j := range t.Sites {
			t.Sites[j].Regained = 0
		}
	}
}
