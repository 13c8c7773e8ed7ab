package main

import (
	"context"
	"maps"
	"testing"

	"github.com/alecthomas/kong"
)

func TestALabelMayHoldASemicolon(t *testing.T) {
	filter, set := &pathFilter{}, &setVPsCmd{}
	for flags, labels := range map[any]*map[string]string{filter: &filter.Label, set: &set.Label} {
		// A command ends the process soon after its context does, so that must not be the test's.
		_, err := kong.Must(flags, kong.BindTo(context.Background(), (*context.Context)(nil))).Parse([]string{"--label", "customer=O'Reilly; a=b", "--label", "tier=gold"})
		if want := map[string]string{"customer": "O'Reilly; a=b", "tier": "gold"}; !maps.Equal(*labels, want) || err != nil {
			t.Errorf("%T has the labels %q; error %v", flags, *labels, err)
		}
	}
}
