package server

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestAPlannerKeepsItsPlaceInLineWhileItMakesOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seats := make(chan struct{}, 1)
		<-queueFor(t.Context(), seats)
		term, end := context.WithCancel(t.Context())
		queueFor(term, seats)
		synctest.Wait()
		later := queueFor(t.Context(), seats)
		<-seats
		synctest.Wait()
		select {
		case <-later:
			t.Fatal("the later planner got the seat, since the earlier was busy")
		default:
		}
		end()
		<-later
	})
}
