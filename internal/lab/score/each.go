package score

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// each calls do for 0 to n-1 on all cores.
func each(n int, do func(i int)) {
	_ = try(n, func(i int) error { do(i); return nil })
}

// try is each for work that can fail. It returns the first error.
func try(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
