//go:build !linux || race

package heap

// PreferHugePages does nothing here.
func PreferHugePages() {}
