package bgpsync

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// steps are a plan's writes. They are encoded, so that the plan can be freed before the catalog and the shards begin to grow.
type steps struct {
	// The record as it is stored, as it is to be meanwhile, and at the end.
	before, during, after []byte
	// origins is nil if they stay as they are.
	origins *asn.Table
	changes [][]byte
}

// steps uses the plan up. Its data is plain, and always encodes.
func (p *plan) steps() *steps {
	s := &steps{before: p.stored}
	if s.during, _ = codec.Marshal(p.next); p.summary.OriginsChanged > 0 {
		s.origins = p.nextOrigins
	}
	for change := range p.changes {
		data, _ := proto.Marshal(change)
		s.changes = append(s.changes, data)
	}
	p.next.Going = nil
	for i := range p.next.Entries {
		p.next.Entries[i].Labels = nil
	}
	s.after, _ = codec.Marshal(p.next)
	return s
}

func (s *steps) carryOut(ctx context.Context, host Host, summary *api.SyncDestinationsResponse) error {
	if err := swapRecord(ctx, host, s.before, s.during); err != nil {
		return err
	}
	if s.origins != nil {
		if _, err := host.Commit(ctx, &catalog.Entry{Origins: s.origins}); err != nil {
			return err
		}
	}
	for _, data := range s.changes {
		change := &api.UpdateDestinationsRequest{}
		if err := proto.Unmarshal(data, change); err != nil {
			return err
		}
		ack, err := listsync.SendDestinations(ctx, host, change)
		if err != nil {
			return err
		}
		summary.AsOf, summary.Warnings = cmp.Or(ack.GetAsOf(), summary.AsOf), append(summary.Warnings, ack.GetWarnings()...)
	}
	return swapRecord(ctx, host, s.during, s.after)
}

func swapRecord(ctx context.Context, host Host, old, next []byte) error {
	if bytes.Equal(old, next) {
		return nil
	}
	out, err := host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: key, Old: old, New: next}})
	if err == nil && !out.Swapped {
		return catalog.ErrOvertaken
	}
	return err
}
