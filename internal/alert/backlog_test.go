package alert

import (
	"fmt"
	"slices"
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
	w.cfg.Receivers = nil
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

func TestARefusedNoticeIsFoldedAndGivenUpOnlyIfThatIsRefusedToo(t *testing.T) {
	w := newWorld(t)
	passOver := func() {
		w.edit(func(s *State) { s.Accepted("pager", "another") })
		w.skip(KeepLetters + longBreak)
	}
	w.owe(2)
	if passOver(); len(w.state().Waiting("pager")) != 1 || w.state().Missed("pager").GetMissed().GetNotices() != 2 || len(w.state().Losses) > 0 {
		t.Errorf("%v are waiting, and the losses are %v", w.state().Waiting("pager"), w.state().Losses)
	}
	passOver()
	if w.expect("pager"); w.state().Losses["pager"].Notices != 2 {
		t.Errorf("the losses are %v", w.state().Losses)
	}
}

func TestAnyNumberOfNoticesOutlastTheirWebhooksLongOutage(t *testing.T) {
	w := newWorld(t)
	w.owe(mostOverdue + 40)
	w.skip(KeepLetters + longBreak)
	s := w.state()
	told := s.Missed("pager").GetMissed().GetAlertIds()
	for _, n := range s.Waiting("pager") {
		if n.GetAlert() != nil {
			told = including(told, n.GetAlert().GetId())
		}
	}
	if len(told) != mostOverdue+40 || len(s.Outbox) != mostOverdue+1 || len(s.Losses) > 0 {
		t.Errorf("%d alerts are told in %d notices, and the losses are %v", len(told), len(s.Outbox), s.Losses)
	}
}

// overdue lets all that is waiting grow old at once.
func (w *world) overdue() {
	w.now = w.now.Add(keepWindows + time.Hour)
	w.edit(func(s *State) { s.Through = w.now })
	w.run(time.Second)
}

func TestTheClosingOfAnAlertThatWasHeardOfIsNotFolded(t *testing.T) {
	w := newWorld(t)
	e := w.begin(100_000)
	w.run(time.Minute)
	w.edit(func(s *State) { s.Outbox = nil })
	w.end(e, settled)
	w.run(time.Minute)
	w.owe(mostOverdue + 1)
	w.overdue()
	if s := w.state(); s.Waiting("pager")[0].GetKind() != api.NoticeKind_NOTICE_KIND_CLOSED || s.Missed("pager") == nil {
		t.Errorf("the first notice is %v, and the sum %v", s.Waiting("pager")[0], s.Missed("pager"))
	}
}

func TestAnAlertmanagerIsToldOnceOfAllThatItMissed(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = []Receiver{{Name: "am", Alertmanager: "y"}}
	unheard := func(from, to uint64) {
		w.edit(func(s *State) {
			for id := from; id <= to; id++ {
				s.Alerts = append(s.Alerts, &Alert{ID: id, Event: id, Opened: w.now, Closed: w.now, Hearing: Hearing{"am": 0}})
			}
		})
		w.overdue()
	}
	w.edit(func(s *State) {
		plan := &api.Window{Name: "work", Start: wire.Stamp(w.now), End: wire.Stamp(w.now), Aftermath: &api.Aftermath{Paths: 1}}
		s.Windows = append(s.Windows, &Window{Plan: Stored[*api.Window]{plan}, Raised: w.now, Hearing: Hearing{"am": 0}})
	})
	unheard(1, mostOverdue+2)
	sent := w.state()
	unheard(1000, 1000)
	w.edit(func(s *State) { s.Posted("am", sent, w.now) })
	if m := w.state().Missed("am").GetMissed(); !slices.Equal(m.GetAlertIds(), []uint64{1, 2, 3}) || MissedText(m) != "Events: 1 2 3\nWindow: work" {
		t.Errorf("after an earlier sum was accepted, it has missed %v", m)
	}
	sent = w.state()
	if w.edit(func(s *State) { s.Posted("am", sent, w.now) }); w.state().Owes("am") || len(w.state().Losses) > 0 {
		t.Errorf("it is still owed %v, and the losses are %v", w.state().backlogs(), w.state().Losses)
	}
}
