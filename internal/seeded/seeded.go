// Package seeded runs property tests with the same cases every time, so that none fails only now and then.
package seeded

import (
	"flag"
	"sync"

	"pgregory.net/rapid"
)

var fixSeed = sync.OnceValue(func() error {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		return seed.Set("1")
	}
	return nil
})

// Check is rapid.Check with a fixed seed. To look further, give -rapid.seed or -rapid.checks.
func Check(t rapid.TB, property func(*rapid.T)) {
	t.Helper()
	if err := fixSeed(); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, property)
}
