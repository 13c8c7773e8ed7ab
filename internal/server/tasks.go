package server

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
)

// taskWait is how long a call may wait for a planner: as long as any read may for its turn.
const taskWait = time.Second

var errPlannerBusy = connect.NewError(connect.CodeResourceExhausted,
	fmt.Errorf("this server is busy, and probing comes first: the shard's planner had no time for the call within %v", taskWait))

// task is something to do on the planner's goroutine. It is told whether it ran to its end.
type task struct {
	run func(*lead.Leader)
	ran chan bool
}

// tasks are the calls that wait for one shard's planner. They wait at the channels, so one that gives up leaves nothing behind.
type tasks struct {
	operators, others chan task
	// waiting wakes the planner.
	waiting signal
}

func newTasks() tasks { return tasks{make(chan task), make(chan task), make(signal, 1)} }

// do has f run by the planner, unless the term ends first.
func (q tasks) do(ctx context.Context, ended <-chan struct{}, asker probe.Asker, f func(*lead.Leader)) (ran bool, err error) {
	t, queue := task{f, make(chan bool, 1)}, q.others
	if asker == probe.Operator {
		queue = q.operators
	}
	q.waiting.raise()
	select {
	case queue <- t:
		return <-t.ran, nil
	case <-ended:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	case <-time.After(taskWait):
		return false, errPlannerBusy
	}
}

// serve runs the tasks that wait, the operators' first. Each kind has a turn of its own, so a flood of one stops neither the other nor the planner.
func (q tasks) serve(ld *lead.Leader) {
	for _, queue := range [...]chan task{q.operators, q.others} {
		for began := time.Now(); runNext(queue, ld); {
			if time.Since(began) >= turnLength {
				q.waiting.raise()
				break
			}
		}
	}
}

// runNext reports whether a task was waiting.
func runNext(queue <-chan task, ld *lead.Leader) (ran bool) {
	select {
	case t := <-queue:
		defer func() { t.ran <- ran }() // even if a pause ends the goroutine, or the planner panics
		t.run(ld)
		return true
	default:
		return false
	}
}
