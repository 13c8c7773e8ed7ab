package server

import (
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/server/succession"
)

// A server that starts after the others can be elected at once. A restored cluster calls each second, and its call may take another.
func TestALeaderAcknowledgesNothingUntilARestoreCouldHaveCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := time.Now()
		s := &Server{succession: &succession.Watch{
			View: func() succession.View { return succession.View{Cluster: 1} },
			Now:  func() time.Duration { return time.Since(opened) },
		}}
		time.Sleep(time.Minute) // in which it opens its disk, and answers no call
		serving := time.Now()
		go s.succession.Run(t.Context())
		if err := s.mayAcknowledge(t.Context()); err != nil || time.Since(serving) < 2*time.Second {
			t.Errorf("after %v it said %v", time.Since(serving), err)
		}
	})
}
