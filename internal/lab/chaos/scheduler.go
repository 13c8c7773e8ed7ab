package chaos

import (
	"container/heap"
	"time"
)

// mostSteps is many times what a run takes.
const mostSteps = 3_000_000

// process is something that can be paused or killed.
type process struct {
	dead        bool
	pausedUntil time.Duration
}

type step struct {
	at    time.Duration
	order uint64
	owner *process // nil for the simulation's own steps
	do    func()
}

// scheduler runs steps in the order of their simulated times.
type scheduler struct {
	now   time.Duration
	steps steps
	made  uint64
}

func (s *scheduler) after(owner *process, d time.Duration, do func()) {
	if s.made++; s.made > mostSteps {
		panic("the run does not come to rest: messages seem to go round in a loop")
	}
	heap.Push(&s.steps, &step{s.now + d, s.made, owner, do})
}

// every repeats do for as long as its owner lives. Turns missed in a pause are skipped.
func (s *scheduler) every(owner *process, d time.Duration, do func()) {
	var turn func()
	turn = func() {
		s.after(owner, d, turn)
		do()
	}
	s.after(owner, d, turn)
}

func (s *scheduler) runFor(d time.Duration) {
	end := s.now + d
	for len(s.steps) > 0 && s.steps[0].at <= end {
		next, _ := heap.Pop(&s.steps).(*step)
		s.now = next.at
		switch owner := next.owner; {
		case owner != nil && owner.dead:
		case owner != nil && owner.pausedUntil > s.now:
			s.after(owner, owner.pausedUntil-s.now, next.do)
		default:
			next.do()
		}
	}
	s.now = end
}

type steps []*step

func (s steps) Len() int      { return len(s) }
func (s steps) Swap(i, j int) { s[i], s[j] = s[j], s[i] }

func (s steps) Less(i, j int) bool {
	return s[i].at < s[j].at || s[i].at == s[j].at && s[i].order < s[j].order
}

func (s *steps) Push(x any) {
	next, _ := x.(*step)
	*s = append(*s, next)
}

func (s *steps) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
