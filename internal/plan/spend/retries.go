package spend

import "changewatch.dev/changewatch/internal/prober/probe"

// retries is the recent mean of the probes that a vantage point's checks sent after their first.
// In a black hole each takes three. Counted as one, urgent checks would fill the budget and come too late to count.
type retries float64

func (r *retries) note(check *probe.Result) {
	const memory = 16
	n := int(check.Unanswered)
	if !check.Hop.Answers() {
		n = max(n-1, 0)
	}
	*r += (retries(n) - *r) / memory
}

func (r retries) expected() int { return int(r + 0.5) }

// charge has some tasks' checks count at what they are likely to cost.
func (r retries) charge(next NextTask) NextTask {
	return func() (Task, bool) {
		t, ok := next()
		if t.Kind == probe.Check {
			t.retries = r.expected()
		}
		return t, ok
	}
}
