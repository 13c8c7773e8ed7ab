//go:build !linux

package eval

// PreferHugePages does nothing but on Linux.
func PreferHugePages(int) {}
