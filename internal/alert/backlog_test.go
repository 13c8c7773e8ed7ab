package alert

import (
	"testing"
	"time"
)

// skip passes time with as few looks as make no long break.
func (w *world) skip(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.run(time.Second) {
		w.now = min(end, w.now.Add(longBreak-2*overlap))
	}
	w.run(time.Second)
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

func TestTimeInWhichNothingWasSentDoesNotCountAgainstANotice(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = append(w.cfg.Receivers, Receiver{Name: "am", Alertmanager: "y"})
	e := w.begin(100_000)
	w.run(time.Minute)
	w.end(e, settled)
	w.run(time.Minute)
	w.now = w.now.Add(2 * KeepLetters)
	w.skip(KeepLetters - time.Hour)
	if w.expect("pager", "opened 1", "closed 1"); !w.state().Owes("am") {
		t.Error("the alert was given up for the Alertmanager")
	}
	w.skip(2 * time.Hour)
	w.expect("pager")
}
