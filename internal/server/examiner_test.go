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

func TestASalvageNamesTheShardThatLacksAForgottenEdit(t *testing.T) {
	var said strings.Builder
	x := &examiner{log: slog.New(slog.NewTextHandler(&said, nil))}
	for i, edited := range []uint64{10, 20, 30} {
		_ = x.Examine(replica.Shard(i), func(m kv.Machine) error {
			m.(*shard.State).Do(&shard.Entry{Edits: []*edit.Edit{{Number: edited}}}, shard.NewMemRows())
			return nil
		})
	}
	_ = x.Examine(replica.Catalog, func(m kv.Machine) error {
		m.(*catalog.State).Do(&catalog.Entry{ForgetEdits: 20})
		return nil
	})
	if strings.Count(said.String(), "too far behind") != 1 || !strings.Contains(said.String(), replica.Shard(0).String()) {
		t.Errorf("it said: %s", &said)
	}
}
