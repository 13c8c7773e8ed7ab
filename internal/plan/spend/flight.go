package spend

import (
	"math/bits"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// flight holds the jobs of the orders that are under way. Orders are numbered in a row and end in about that order,
// so it finds them by their numbers, where a map would wait for memory at each. The zero value is empty.
type flight struct {
	// issued is a ring whose length is a power of two. It has the orders from first up to next, each at its number.
	issued      []issue
	first, next probe.OrderID
	jobs        []Job
	// free are the places in jobs that none has.
	free []uint32
}

type issue struct {
	// at is zero for an order that never had a job, and job is one more than its place, or zero.
	at  route.Time
	job uint32
}

func (f *flight) slot(id probe.OrderID) *issue { return &f.issued[int(id)&(len(f.issued)-1)] }

// add takes an order whose number is above all before.
func (f *flight) add(id probe.OrderID, at route.Time, j Job) {
	if f.first == f.next {
		f.first, f.next = id, id
	}
	if old := *f; int(id-f.first) >= len(f.issued) {
		f.issued = make([]issue, 1<<bits.Len(uint(id-f.first)))
		for o := f.first; o < f.next; o++ {
			*f.slot(o) = *old.slot(o)
		}
	}
	if len(f.free) == 0 {
		f.free, f.jobs = append(f.free, uint32(len(f.jobs))), append(f.jobs, Job{})
	}
	place := f.free[len(f.free)-1]
	f.free, f.jobs[place] = f.free[:len(f.free)-1], j
	*f.slot(id), f.next = issue{at, place + 1}, id+1
}

// take ends an order, and returns its job if it still had one.
func (f *flight) take(id probe.OrderID) (j Job, ok bool) {
	if id < f.first || id >= f.next || f.slot(id).job == 0 {
		return j, false
	}
	place := f.slot(id).job - 1
	j, f.jobs[place] = f.jobs[place], j
	f.slot(id).job, f.free = 0, append(f.free, place)
	return j, true
}

// takeLost ends the first order that still has a job, unless that or one before it was given after a time.
func (f *flight) takeLost(before route.Time) (j Job, ok bool) {
	for !ok && f.first < f.next && (f.slot(f.first).at == 0 || f.slot(f.first).at < before) {
		j, ok = f.take(f.first)
		*f.slot(f.first) = issue{}
		f.first++
	}
	return j, ok
}
