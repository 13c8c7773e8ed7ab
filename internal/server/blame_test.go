package server

import (
	"fmt"
	"syscall"
	"testing"

	"connectrpc.com/connect"
)

func TestAPeersBrokenConnectionIsNotTakenForTheCallers(t *testing.T) {
	for _, cause := range []error{syscall.ECONNRESET, syscall.EPIPE} {
		if err := (retryable{}).blame(t.Context(), fmt.Errorf("reading a shard: %w", cause)); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%v gave %v", cause, connect.CodeOf(err))
		}
	}
}
