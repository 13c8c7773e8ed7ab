package oncall_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
)

func TestAllWindowsTogetherHaveALimitInBytes(t *testing.T) {
	t.Parallel()
	r := start(t, 1, alert.Config{})
	var hops []string
	for i := range 22_000 {
		hops = append(hops, fmt.Sprintf("2001:db8:1111:2222:3333:4444:5555:%x", i))
	}
	plan := func(name string, hops []string) error {
		_, err := r.Client.SetWindow(t.Context(), &api.SetWindowRequest{Window: &api.Window{Name: name, Hops: hops}, Length: durationpb.New(time.Hour)})
		return err
	}
	for _, name := range []string{"first", "second", "second"} {
		if err := plan(name, hops); err != nil {
			t.Fatal(name, err)
		}
	}
	if err := plan("third", hops); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a window past the limit got %v", err)
	}
	if err := plan("small", hops[:1]); err != nil {
		t.Error(err)
	}
}
