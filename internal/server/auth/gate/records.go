package gate

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// recordKeys returns what begins the names of the catalog's settings that hold a kind of record. The number is their
// format. They are filed under the cluster's key, so a new key starts afresh. None holds a secret, so a backup gives no access.
func recordKeys(key *auth.Key, kind string) string {
	return fmt.Sprintf("access/1/%x/%s/", key.Pin(), kind)
}

// How long ago the local catalog may have been up to date, for it to admit a caller.
const (
	forWrites time.Duration = 0
	forReads                = 2 * time.Second
	// forProbers lets probing go on while the catalog elects a leader, but not from a disk that may be old.
	forProbers time.Duration = math.MaxInt64
)

type tokenRecord struct {
	Claims  auth.Claims `cbor:"1,keyasint"`
	Created route.Time  `cbor:"2,keyasint,omitempty"`
	Revoked route.Time  `cbor:"3,keyasint,omitempty"`
	VPs     []route.VP  `cbor:"4,keyasint,omitempty"`
	// Request is the id of the request that made it.
	Request string `cbor:"5,keyasint,omitempty"`
	// Standing is as in the request.
	Standing bool `cbor:"40,keyasint,omitempty"`
}

// proberRecord has no Key once it is revoked.
type proberRecord struct {
	Key      fingerprint `cbor:"1,keyasint"`
	Token    string      `cbor:"2,keyasint,omitempty"`
	Enrolled route.Time  `cbor:"3,keyasint,omitempty"`
	Revoked  route.Time  `cbor:"4,keyasint,omitempty"`
	Lineage  uint64      `cbor:"5,keyasint,omitempty"`
}

func (g *Gate) lineage() uint64 {
	lineage, _ := g.local.Lineage()
	return lineage
}

// predatesRestore is false at a server that has yet to find its cluster, which has no data to give away.
func (g *Gate) predatesRestore(lineage uint64) bool {
	own, known := g.local.Lineage()
	return known && lineage != own
}

// endedByRestore spares the token that came with a key newer than the restore.
func (g *Gate) endedByRestore(c auth.Claims) bool {
	cameWithKey := c.Name == auth.InitialToken && c.Serial == 0
	return g.predatesRestore(c.Lineage) && (!cameWithKey || !g.key.CameAfter(g.lineage()))
}

// initial stands for the token that came with the key, until it is revoked.
var initial, _ = codec.Marshal(tokenRecord{Claims: auth.Claims{Name: auth.InitialToken, Role: api.Role_ROLE_ADMIN}})

// decode returns the zero record for a setting that is absent.
func decode[R any](g *Gate, key string, data []byte) (record R, err error) {
	if data == nil && key == g.tokenKeys+auth.InitialToken {
		data = initial
	}
	if data != nil {
		if err := codec.Unmarshal(data, &record); err != nil {
			return record, fmt.Errorf("reading %s: %w", key, err)
		}
	}
	return record, nil
}

// decoded is a record with the bytes that it came from.
type decoded struct {
	data   []byte
	record any
}

// peek reads a record as this server has it. The result is read-only.
func peek[R any](g *Gate, key string) (R, error) {
	var data []byte
	g.local.Catalog(func(c *catalog.State) { data = c.Setting(key) })
	if last, ok := g.peeked.Load(key); ok && bytes.Equal(last.(decoded).data, data) {
		return last.(decoded).record.(R), nil
	}
	record, err := decode[R](g, key, data)
	if err == nil && (data != nil || key == g.tokenKeys+auth.InitialToken) {
		g.peeked.Store(key, decoded{data, record})
	}
	return record, err
}

// judge has accept look at a record that is no older than maxAge. It never refuses on an old one.
func judge[R any](ctx context.Context, g *Gate, key string, maxAge time.Duration, accept func(R) error) error {
	look := func() error {
		record, err := peek[R](g, key)
		if err != nil {
			return err
		}
		return accept(record)
	}
	if at := g.confirmed.Load(); at != nil && time.Since(*at) < maxAge && look() == nil {
		return nil
	}
	asked := time.Now()
	if _, err := g.host.ReadCatalog(ctx, func(*catalog.State) {}); err != nil {
		return err
	}
	g.confirmed.Store(&asked)
	return look()
}

// change edits a record. It starts again if the record changes meanwhile, or if its own write is applied twice,
// so edit must be content to find its work done.
func change[R any](ctx context.Context, g *Gate, key string, edit func(now route.Time, record *R) error) (R, error) {
	for {
		var record R
		swap := &catalog.Swap{Key: key}
		now, err := g.host.ReadCatalog(ctx, func(c *catalog.State) { swap.Old = c.Setting(key) })
		if err == nil {
			record, err = decode[R](g, key, swap.Old)
		}
		if err == nil {
			err = edit(now, &record)
		}
		if err == nil {
			swap.New, err = codec.Marshal(record)
		}
		if err != nil || bytes.Equal(swap.New, swap.Old) {
			return record, err
		}
		if outcome, err := g.host.Commit(ctx, &catalog.Entry{Swap: swap}); err != nil || outcome.Swapped {
			return record, err
		}
	}
}

// ListCredentials returns the tokens and the enrolled probers.
func (g *Gate) ListCredentials(ctx context.Context, _ *api.ListCredentialsRequest) (*api.ListCredentialsResponse, error) {
	if g.key == nil {
		return nil, errNoKey
	}
	records := map[string][]byte{g.tokenKeys + auth.InitialToken: nil}
	asOf, err := g.host.ReadCatalog(ctx, func(c *catalog.State) {
		maps.Insert(records, c.Settings(g.tokenKeys))
		maps.Insert(records, c.Settings(g.proberKeys))
	})
	if err != nil {
		return nil, err
	}
	res := &api.ListCredentialsResponse{AsOf: wire.Stamp(asOf)}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if vp, ok := strings.CutPrefix(key, g.proberKeys); ok {
			var p proberRecord
			p, err = decode[proberRecord](g, key, records[key])
			if !g.predatesRestore(p.Lineage) || p.revoked() {
				res.Probers = append(res.Probers, p.message(vp))
			}
		} else {
			var t tokenRecord
			t, err = decode[tokenRecord](g, key, records[key])
			if !g.endedByRestore(t.Claims) {
				res.Tokens = append(res.Tokens, t.message())
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return res, nil
}
