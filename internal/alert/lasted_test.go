package alert

import (
	"testing"
	"time"
)

func TestAFailureThatStaysOpenPagesOnceForEachRound(t *testing.T) {
	w := newWorld(t)
	e := w.begin(100_000)
	firing := func() bool {
		a := w.state().following(e.GetId())
		return a != nil && a.Closed == 0
	}
	if w.run(29 * time.Minute); !firing() {
		t.Fatal("no alert fires while it is news")
	}
	if w.run(2 * time.Minute); firing() {
		t.Fatal("its alert outlasts its time")
	}
	told := len(w.state().Outbox)
	w.run(2 * time.Hour)
	w.end(e, undone)
	if w.run(time.Minute); len(w.state().Outbox) != told {
		t.Fatal("it paged again, or its repair did")
	}
	w.again(e)
	if w.run(time.Minute); !firing() {
		t.Fatal("the next failure raised no alert")
	}
}
