package paging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

func TestTheJudgeSeesEachPlantedWrong(t *testing.T) {
	const s = time.Second
	story := &Story{
		Customers: []Customer{{Number: 0, Hosts: 3}, {Number: 1, Border: 1, Hosts: 3}},
		Faults: []Fault{
			{Kind: Port, At: 0, Stop: route.Dark, Spans: []Span{{10 * s, 130 * s}}},
			{Kind: Port, At: 1, Stop: route.Dark, Spans: []Span{{10 * s, 130 * s}}, Window: &Span{0, 150 * s}},
		},
	}
	ports, began := newNetwork(story).ports, time.Unix(1e9, 0)
	notice := func(kind api.NoticeKind, at time.Duration, id uint64, rule string, link ...string) *api.Notice {
		cause := &api.Cause{Ends: []*api.Suspect{{Address: ports[[2]string(link)].String()}}}
		return &api.Notice{Kind: kind, At: timestamppb.New(began.Add(at)), Alert: &api.Alert{
			Id: id, Rules: []string{rule}, Description: &api.Description{Event: &api.Event{Cause: cause}},
		}}
	}
	opened := func(at time.Duration, id uint64, rule string) *api.Notice {
		return notice(api.NoticeKind_NOTICE_KIND_OPENED, at, id, rule, "br0", "ce0")
	}
	closed := func(at time.Duration, id uint64, rule string) *api.Notice {
		return notice(api.NoticeKind_NOTICE_KIND_CLOSED, at, id, rule, "br0", "ce0")
	}
	allBack := func(at time.Duration) *api.Notice {
		return &api.Notice{Kind: api.NoticeKind_NOTICE_KIND_WINDOW_ENDED, At: timestamppb.New(began.Add(at)), Window: &api.Window{Name: windowName(1)}}
	}
	page, end, back := opened(40*s, 1, "c0"), closed(165*s, 1, "c0"), allBack(170*s)
	for name, c := range map[string]struct {
		notices []*api.Notice
		dark    float64
		want    []Wrong
	}{
		"right":           {[]*api.Notice{page, end, back}, 2, nil},
		"silence":         {[]*api.Notice{back}, 2, []Wrong{Missed}},
		"a late page":     {[]*api.Notice{opened(110*s, 1, "c0"), end, back}, 2, []Wrong{Missed}},
		"only an update":  {[]*api.Notice{notice(api.NoticeKind_NOTICE_KIND_UPDATED, 40*s, 1, "c0", "br0", "ce0"), end, back}, 2, []Wrong{Missed}},
		"no window's end": {[]*api.Notice{page, end}, 2, []Wrong{Missed}},
		"an early close":  {[]*api.Notice{page, closed(100*s, 1, "c0"), back}, 2, []Wrong{FalseClear}},
		"all back early":  {[]*api.Notice{page, allBack(100 * s), end}, 2, []Wrong{FalseClear}},
		"planned work":    {[]*api.Notice{page, opened(50*s, 2, "c1"), end, closed(165*s, 2, "c1"), back}, 2, []Wrong{FalsePage}},
		"twice":           {[]*api.Notice{page, opened(50*s, 2, "c0"), end, closed(165*s, 2, "c0"), back}, 2, []Wrong{Double}},
		"a core link":     {[]*api.Notice{notice(api.NoticeKind_NOTICE_KIND_OPENED, 40*s, 1, "c0", "pe0", "p0"), end, back}, 2, []Wrong{WrongPlace}},
		"never closed":    {[]*api.Notice{page, back}, 2, []Wrong{Outlasts}},
		"closed late":     {[]*api.Notice{page, back, closed(400*s, 1, "c0")}, 2, []Wrong{Outlasts}},
		"half the time":   {[]*api.Notice{page, end, back}, 1, []Wrong{DarkMinutes}},
	} {
		var got []Wrong
		found := Judge(story, &Record{Began: began, Notices: c.notices, DarkMinutes: map[string]float64{"c0": c.dark, "c1": 2}})
		for _, f := range found {
			got = append(got, f.Wrong)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it finds %v, want %v", name, found, c.want)
		}
	}
}

func TestASeedDrawsOneStory(t *testing.T) {
	if a, b, other := fmt.Sprint(Draw(7)), fmt.Sprint(Draw(7)), fmt.Sprint(Draw(8)); a != b || a == other {
		t.Errorf("seed 7 gives %s\nand %s\nand seed 8 %s", a, b, other)
	}
}
