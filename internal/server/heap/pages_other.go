//go:build !linux || race

package heap

// PreferHugePages does nothing here.
func PreferHugePages() {}

// Advise does nothing here.
func Advise(int) {}
