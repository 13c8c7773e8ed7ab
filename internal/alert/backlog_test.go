package alert

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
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
	configured := w.cfg
	w.cfg.Receivers = nil
	w.skip(KeepLetters)
	list := configured.Shown(w.state().List(w.now))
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
	w.now, w.cfg.Receivers = w.now.Add(2*KeepLetters), nil
	w.skip(KeepLetters - time.Hour)
	if w.expect("pager", "opened 1", "closed 1"); !w.state().Owes("am") {
		t.Error("the alert was given up for the Alertmanager")
	}
	w.skip(2 * time.Hour)
	w.expect("pager")
}

func TestANoticeOutlastsItsReceiversLongOutage(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = append(w.cfg.Receivers, Receiver{Name: "am", Alertmanager: "y"})
	e := w.begin(100_000)
	w.run(time.Minute)
	w.end(e, settled)
	w.skip(3 * KeepLetters)
	opened := w.expect("pager", "opened 1", "closed 1")[0]
	w.edit(func(s *State) { s.Accepted("pager", opened.GetId()) })
	w.skip(time.Hour)
	if w.expect("pager", "closed 1"); !w.state().Owes("am") {
		t.Error("the alert was given up for the Alertmanager")
	}
}

// owe posts so many notices to the pager.
func (w *world) owe(notices int) {
	w.edit(func(s *State) {
		for i := range notices {
			s.post(&api.Notice{At: wire.Stamp(w.now), Alert: &api.Alert{Id: uint64(i)}}, fmt.Sprint(i), []string{"pager"})
		}
	})
}

func TestANoticeIsGivenUpWhenItsWebhookHasLongTakenOthers(t *testing.T) {
	w := newWorld(t)
	w.owe(2)
	w.edit(func(s *State) { s.Accepted("pager", s.Waiting("pager")[1].GetId()) })
	w.skip(KeepLetters + longBreak)
	if w.expect("pager"); w.state().Losses["pager"].Notices != 1 {
		t.Errorf("the losses are %v", w.state().Losses)
	}
}

func TestOnlyTheOldestOfTooManyOverdueNoticesAreGivenUp(t *testing.T) {
	w := newWorld(t)
	w.owe(mostOverdue + 2)
	w.skip(KeepLetters + longBreak)
	if left := w.state().Waiting("pager"); len(left) != mostOverdue || left[0].GetAlert().GetId() != 2 || w.state().Losses["pager"].Notices != 2 {
		t.Errorf("%d notices are left, and the losses are %v", len(left), w.state().Losses)
	}
}
