package routine

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
)

// mostHinted wait at one vantage point.
const mostHinted = 128

// hintQueue holds the tasks of a vantage point's hints. Their speakers take turns, so that one's flood neither holds up
// nor pushes out another's news. Of one speaker's, the newest are the ones that matter.
type hintQueue []hintLane

type hintLane struct {
	speaker uint32
	tasks   []spend.Task
}

func (q *hintQueue) add(speaker uint32, t spend.Task) {
	at := slices.IndexFunc(*q, func(l hintLane) bool { return l.speaker == speaker })
	if at < 0 {
		at, *q = len(*q), append(*q, hintLane{speaker: speaker})
	}
	l := &(*q)[at]
	l.tasks = append(slices.DeleteFunc(l.tasks, func(o spend.Task) bool { return o.Dest == t.Dest && o.TTLs == t.TTLs && o.Kind == t.Kind }), t)
	total, longest := 0, 0
	for i, l := range *q {
		if total += len(l.tasks); len(l.tasks) > len((*q)[longest].tasks) {
			longest = i
		}
	}
	if total > mostHinted {
		if term.Pop(&(*q)[longest].tasks); len((*q)[longest].tasks) == 0 {
			*q = slices.Delete(*q, longest, longest+1)
		}
	}
}

func (q *hintQueue) drop(needless func(spend.Task) bool) {
	for i, l := range *q {
		(*q)[i].tasks = slices.DeleteFunc(l.tasks, needless)
	}
	*q = slices.DeleteFunc(*q, func(l hintLane) bool { return len(l.tasks) == 0 })
}

// take returns the next task that can go now.
func (q *hintQueue) take(goes func(spend.Task) bool) (spend.Task, bool) {
	for at, l := range *q {
		for i := len(l.tasks) - 1; i >= max(len(l.tasks)-spend.Refusals, 0); i-- {
			if t := l.tasks[i]; goes(t) {
				*q = slices.Delete(*q, at, at+1)
				if l.tasks = slices.Delete(l.tasks, i, i+1); len(l.tasks) > 0 {
					*q = append(*q, l)
				}
				return t, true
			}
		}
	}
	return spend.Task{}, false
}
