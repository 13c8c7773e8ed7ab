package alert

import (
	"testing"
	"time"
)

func TestAnAlertmanagerHearsOfWhatCameAndWentWhileItWasAway(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = []Receiver{{Name: "up", Alertmanager: "x"}, {Name: "away", Alertmanager: "y"}}
	post := func(receiver string) { w.edit(func(s *State) { s.Posted(receiver, w.state(), w.now) }) }
	e := w.begin(100_000)
	w.run(DefaultWait + time.Second)
	post("up")
	w.end(e, undone)
	if w.run(3 * time.Hour); !w.state().Owes("up") {
		t.Error("the closing is not owed")
	}
	post("up")

	s := w.state()
	if len(s.Alerts) != 1 || s.Owes("up") || !s.Owes("away") {
		t.Fatalf("the state is %v", s.List(w.now))
	}
	a := s.Alerts[0]
	if up, away := a.Hearing.End("up", a.Closed, w.now), a.Hearing.End("away", a.Closed, w.now); up != a.Closed || away != w.now.Add(linger) {
		t.Errorf("it ends in %v for the one and in %v for the other", up.Sub(w.now), away.Sub(w.now))
	}
	post("away")
	if w.run(time.Minute); len(w.state().Alerts) != 0 {
		t.Error("the alert is kept, though all have heard of it")
	}
}

func TestAnAlertIsKeptUntilAnAlertmanagerHasItsClosing(t *testing.T) {
	w := newWorld(t)
	w.cfg.Receivers = []Receiver{{Name: "am", Alertmanager: "x"}}
	post := func() { w.edit(func(s *State) { s.Posted("am", w.state(), w.now) }) }
	e := w.begin(100_000)
	w.run(DefaultWait + time.Second)
	post()
	w.end(e, undone)
	if w.run(2 * time.Hour); len(w.state().Alerts) != 1 {
		t.Fatal("the alert is forgotten while it fires there")
	}
	post()
	if w.run(time.Minute); len(w.state().Alerts) != 0 {
		t.Error("the alert is still kept")
	}
}
