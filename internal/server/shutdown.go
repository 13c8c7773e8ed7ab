package server

import (
	"cmp"
	"errors"
	"time"
)

const (
	// stopLimit outlasts a handover and the closing of the disk.
	stopLimit = 30 * time.Second
	// failedStopLimit is short, since after a failed write the disk's users may wait for ever, holding locks that others want.
	failedStopLimit = 2 * time.Second
)

// stopWithin runs stop, and returns without waiting for it if it hangs. All that was acknowledged is on the disk.
func (s *Server) stopWithin(stop func() error) error {
	node, stopped := s.replicas.node, make(chan error, 1)
	go func() { stopped <- stop() }()
	for failed, limit := node.Failed(), time.After(stopLimit); ; {
		select {
		case err := <-stopped:
			return err
		case <-failed:
			failed, limit = nil, time.After(failedStopLimit)
		case <-limit:
			return cmp.Or(node.Err(), errors.New("the server gave up waiting for its work to end: its disk may have hung"))
		}
	}
}
