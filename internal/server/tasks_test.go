package server

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
)

// queueUp has each asker wait with a task that takes some time, and returns the askers of those that have run.
func queueUp(t *testing.T, q tasks, takes time.Duration, askers []probe.Asker) (served *[]probe.Asker) {
	served = new([]probe.Asker)
	var calls sync.WaitGroup
	for _, asker := range askers {
		calls.Go(func() {
			_, _ = q.do(t.Context(), nil, asker, func(*lead.Leader) {
				*served = append(*served, asker)
				time.Sleep(takes)
			})
		})
		synctest.Wait()
	}
	t.Cleanup(calls.Wait)
	return served
}

func TestOneTurnServesAllWhoWaitAndTheOperatorFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, alerts := newTasks(), slices.Repeat([]probe.Asker{probe.Alert}, 500)
		served := queueUp(t, q, 0, append(alerts, probe.Operator))
		if q.serve(nil); len(*served) != 501 || (*served)[0] != probe.Operator {
			t.Errorf("it served %v", *served)
		}
	})
}

func TestAFloodOfSlowTasksStopsNeitherTheOtherKindNorThePlanner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTasks()
		served := queueUp(t, q, turnLength, slices.Repeat([]probe.Asker{probe.Operator, probe.Alert}, 20))
		<-q.waiting
		if q.serve(nil); !slices.Equal(*served, []probe.Asker{probe.Operator, probe.Alert}) || len(q.waiting) == 0 {
			t.Errorf("it served %v, and is woken %d times for the rest", *served, len(q.waiting))
		}
	})
}

func TestATaskThatGetsNoTurnIsRefusedAndNeverRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := newTasks(), time.Now()
		ran, err := q.do(t.Context(), nil, probe.Operator, func(*lead.Leader) { t.Error("it ran") })
		if q.serve(nil); ran || !errors.Is(err, errPlannerBusy) || time.Since(began) != taskWait {
			t.Errorf("after %v it got %v", time.Since(began), err)
		}
	})
}

func TestTheCallerOfATaskThatPanicsIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTasks()
		go func() {
			defer func() { _ = recover() }()
			time.Sleep(time.Millisecond)
			q.serve(nil)
		}()
		if ran, err := q.do(t.Context(), nil, probe.Operator, func(*lead.Leader) { panic("a bug") }); ran || err != nil {
			t.Errorf("it got %v, %v", ran, err)
		}
	})
}
