package main

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"
)

// variant plays the start of a case in this process, after a change to it.
type variant struct {
	cores  int
	change func(*trial)
}

func (v variant) play(ctx context.Context, number, second int) (*transcript, error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(v.cores))
	c := caseOf(number)
	c.scenario.Duration = time.Minute
	c.shards = 3
	v.change(&c)
	return record(ctx, c, second)
}

func unchanged(*trial) {}

func TestACaseRepeatsItselfOnAnyCores(t *testing.T) {
	if err := compare(t.Context(), variant{1, unchanged}, variant{5, unchanged}, 1, 1); err != nil {
		t.Error(err)
	}
}

func TestAnotherCapOnHopsIsCaughtAtItsFirstOutput(t *testing.T) {
	err := compare(t.Context(), variant{1, unchanged}, variant{1, func(c *trial) { c.hopCap = 1 }}, 1, 1)
	for _, want := range []string{"case 0 differs in second", "\nold: ", "\nnew: ", " = "} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("%q is missing from: %v", want, err)
		}
	}
}
