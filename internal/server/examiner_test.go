package server

import (
	"log/slog"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

type soundCopy func(kv.Machine)

func (c soundCopy) Replay(m kv.Machine) error    { c(m); return nil }
func (soundCopy) CanSpare(_, _ []byte, _ string) {}
func (soundCopy) Check() error                   { return nil }
func (soundCopy) Behind() bool                   { return false }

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
