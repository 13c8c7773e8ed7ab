package server

import (
	"log/slog"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

type soundCopy func(kv.Machine)

func (c soundCopy) Replay(m kv.Machine) error         { c(m); return nil }
func (soundCopy) CanSpare(_, _ []byte, _ string) bool { return false }
func (soundCopy) Add([]byte)                          {}
func (soundCopy) Check() error                        { return nil }
func (soundCopy) Behind() bool                        { return false }

type oldCopy struct{ soundCopy }

func (oldCopy) Behind() bool { return true }

func TestASalvageNamesTheShardThatLacksAForgottenEdit(t *testing.T) {
	var said strings.Builder
	x := &examiner{log: slog.New(slog.NewTextHandler(&said, nil))}
	for i, edited := range []uint64{10, 20, 30} {
		_ = x.Examine(replica.Shard(i), soundCopy(func(m kv.Machine) {
			m.(*shard.State).Do(&shard.Entry{Edits: []*edit.Edit{{Number: edited}}}, shard.NewMemRows())
		}))
	}
	_ = x.Examine(replica.Catalog, soundCopy(func(m kv.Machine) {
		m.(*catalog.State).Do(&catalog.Entry{ForgetEdits: 20})
	}))
	if strings.Count(said.String(), "too far behind") != 1 || !strings.Contains(said.String(), replica.Shard(0).String()) {
		t.Errorf("it said: %s", &said)
	}
}

func TestASalvageMarksTheShardsThatAreBehind(t *testing.T) {
	x := &examiner{log: slog.New(slog.DiscardHandler)}
	idle := soundCopy(func(m kv.Machine) { m.(*shard.State).Do(&shard.Entry{Now: 1000}, shard.NewMemRows()) })
	_ = x.Examine(replica.Shard(0), oldCopy{idle})
	_ = x.Examine(replica.Shard(1), idle)
	var c *catalog.State
	_ = x.Examine(replica.Catalog, soundCopy(func(m kv.Machine) {
		c = m.(*catalog.State)
		c.Do(&catalog.Entry{Now: 9000, Swap: &catalog.Swap{Key: salvagedKey(replica.Shard(0)), New: []byte("500")}})
	}))
	for _, entry := range x.Amend(2, 2) {
		if _, err := c.Apply(entry, shard.NewMemRows()); err != nil {
			t.Fatal(err)
		}
	}
	for i, want := range []string{"9001", ""} {
		if got := string(c.Setting(salvagedKey(replica.Shard(i)))); got != want {
			t.Errorf("shard %d is marked %q, want %q", i, got, want)
		}
	}
}

// historyless has lost all its history.
type historyless struct {
	soundCopy
	added *[][]byte
}

func (historyless) CanSpare(_, _ []byte, _ string) bool { return true }
func (c historyless) Add(entry []byte)                  { *c.added = append(*c.added, entry) }

func TestADayOfHistoryThatASalvageLacksIsNotCalledWatched(t *testing.T) {
	const noon = route.Time(1_800_014_400_000)
	dest, _ := route.ParseAddr("192.0.2.1")
	var s *shard.State
	var added [][]byte
	watches := func(m kv.Machine) {
		s = m.(*shard.State)
		trace := route.Trace{Route: route.Route{Hops: []route.Addr{dest}, Stop: route.Reached}, At: noon, Mixed: true}
		s.Do(&shard.Entry{Now: noon, Records: []route.Record{{VP: "ams", Dest: dest, Trace: trace}}}, shard.NewMemRows())
		for at := noon; at <= noon+10_000; at += 1000 {
			s.Do(&shard.Entry{Now: at, Heard: []shard.Heard{{VP: "ams", At: at, Doing: watched.Watching}}}, shard.NewMemRows())
		}
	}
	err := (&examiner{log: slog.New(slog.DiscardHandler)}).Examine(replica.Shard(0), historyless{watches, &added})
	for _, entry := range added {
		_, err = s.Apply(entry, shard.NewMemRows())
	}
	if gaps := s.VP("ams").Stops.Gaps; err != nil || len(gaps) != 2 || gaps[1] != (watched.Gap{From: noon, To: noon + 10_000, Reason: watched.Unrecorded}) {
		t.Errorf("the gaps are %v: %v", gaps, err)
	}
}
