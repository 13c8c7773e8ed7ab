package target

import (
	"fmt"
	"slices"
)

const mostWarnings = 20

// Warnings keeps the first few that a long list gives rise to, and counts the rest.
type Warnings struct {
	first []string
	more  int
}

// Addf notes one.
func (w *Warnings) Addf(format string, args ...any) {
	if len(w.first) == mostWarnings {
		w.more++
		return
	}
	w.first = append(w.first, fmt.Sprintf(format, args...))
}

// Sentences returns them for a person to read.
func (w *Warnings) Sentences() []string {
	if w.more == 0 {
		return w.first
	}
	return append(slices.Clip(w.first), fmt.Sprintf("Warnings not shown: %d.", w.more))
}
