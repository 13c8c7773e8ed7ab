//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/alert"
)

// The customer AS50 announces the path "50 {8}", for which CAIDA's table gives AS8 alone.
func TestACustomersAggregateIsNotForeign(t *testing.T) {
	b := newEdge(t, alert.Config{})
	b.announce("198.19.0.0/24", 0, 50)
	b.pass(time.Minute)
	b.expect("")
}
