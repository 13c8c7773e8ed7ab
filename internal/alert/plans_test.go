package alert

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

func TestALengthGivenToARunningWindowCountsFromNow(t *testing.T) {
	w := newWorld(t)
	began := w.now
	w.planWork(time.Minute, false)
	w.run(50 * time.Second)
	w.planWork(time.Minute, false)
	if got := w.state().Window("work"); got.start() != began || got.end() != w.now.Add(time.Minute) {
		t.Errorf("the window is %v", got.Plan.Is)
	}
}

func TestEveryWindowCanBeListed(t *testing.T) {
	lastDay := time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)
	plan := &api.Window{Name: "parked", Hops: []string{"192.0.2.1"}, Start: timestamppb.New(lastDay)}
	w := newWorld(t)
	if err := w.state().SetWindow(w.now, &api.SetWindowRequest{Window: plan, Length: durationpb.New(48 * time.Hour)}); err == nil {
		t.Error("a window that ends in the year 10000 is accepted")
	}
	// Release 0.1.0 accepted it.
	plan.End = timestamppb.New(lastDay.Add(48 * time.Hour))
	w.edit(func(s *State) { s.Windows = []*Window{{Plan: Stored[*api.Window]{plan}}} })
	if _, err := protojson.Marshal(w.state().Window("parked").Plan.Is); err != nil {
		t.Error(err)
	}
}

func TestAWindowThatIsOverSilencesNoOtherVantagePoint(t *testing.T) {
	w := newWorld(t)
	if err := w.plan(&api.Window{Name: "work", VantagePoints: []string{"ams", "fra"}, AllowUnreachable: true}, time.Minute); err != nil {
		t.Fatal(err)
	}
	e := w.begin(10)
	w.run(time.Minute + 2*sealAfter)
	if w.state().Covering(e) != "work" {
		t.Fatal("the planned event is not tagged")
	}
	e.Tally.Reported, e.Tally.VantagePoints = 100_000, 3
	w.run(time.Second)
	w.expect("pager", "opened 1")
}

func TestPathsThatTheFirstReleaseFoundNotBackStillFire(t *testing.T) {
	w := newWorld(t)
	plan := &api.Window{Name: "work", Aftermath: &api.Aftermath{At: timestamppb.New(w.now.Std()), Paths: 150}}
	w.edit(func(s *State) { s.Windows = []*Window{{Plan: Stored[*api.Window]{plan}, Sealed: true}} })
	if got := w.state().List(w.now).GetNotBack(); len(got) != 1 {
		t.Errorf("%d windows fire", len(got))
	}
}
