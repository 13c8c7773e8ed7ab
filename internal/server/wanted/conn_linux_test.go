package wanted

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// In HTTP/2, the frame that gives a call up may be in the socket, or read and not yet acted on.
func TestACallerIsPresentOnlyOnceAllThatItSentHasBeenDealtWith(t *testing.T) {
	l := Listener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer l.Close()
	caller := must(net.Dial("tcp", l.Addr().String()))
	defer caller.Close()
	c := must(l.Accept()).(*conn)
	defer c.Close()
	over, cancel := context.WithCancel(t.Context())
	cancel()

	must(caller.Write([]byte("ab")))
	for _, state := range []string{"has not been read", "has only just been read"} {
		must(io.ReadFull(c, make([]byte, 1)))
		if c.present(over, true) == nil {
			t.Errorf("the caller counts as present while its last byte %s", state)
		}
	}
	if err := c.present(over, false); err != nil {
		t.Errorf("in HTTP/1: %v", err)
	}
	ended := make(chan error)
	go func() {
		_, err := c.Read(make([]byte, 1))
		ended <- err
	}()
	patient, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.present(patient, true); err != nil {
		t.Errorf("with nothing left to read: %v", err)
	}
	must(0, caller.Close())
	if <-ended == nil || !errors.Is(c.present(patient, true), errHungUp) {
		t.Error("the caller counts as present after it hung up")
	}
}
