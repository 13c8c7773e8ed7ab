package alert

import (
	"testing"
	"time"
)

// skip passes time with two looks, of which the first sets Through.
func (w *world) skip(d time.Duration) {
	w.now = w.now.Add(d)
	w.run(2 * time.Second)
}

func TestOnlyConfiguredReceiversHaveABacklog(t *testing.T) {
	w := newWorld(t)
	w.begin(100_000)
	w.run(time.Minute)
	w.cfg.Receivers[0].Name = "renamed"
	w.run(time.Minute)
	if got := w.cfg.Shown(w.state().List(w.now)).GetBacklogs(); len(got) != 1 || got[0].GetReceiver() != "renamed" {
		t.Errorf("the backlogs are %v", got)
	}
	w.expect("pager", "opened 1")
}

func TestWhatWasGivenUpIsShown(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = append(w.cfg.Receivers, Receiver{Name: "am", Alertmanager: "y"})
	e := w.begin(100_000)
	w.run(time.Minute)
	w.end(e, settled)
	w.run(time.Minute)
	w.skip(KeepLetters)
	list := w.cfg.Shown(w.state().List(w.now))
	if got := list.GetGivenUp(); len(list.GetBacklogs()) != 0 || len(got) != 2 || got[0].GetNotices() != 1 || got[1].GetNotices() != 2 {
		t.Errorf("the list is %v, want one alert given up for am and two notices for pager", list)
	}
	if w.skip(keepLosses); len(w.state().List(w.now).GetGivenUp()) != 0 {
		t.Error("the loss is shown for ever")
	}
}
