// Package upload sends traceroute files to a cluster, in memory that does not grow with them.
package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/formats/traces"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	recordsAtOnce = 2000
	bytesAtOnce   = 2 << 20
	// callsAtOnce is safe because the order of imports makes no difference.
	callsAtOnce = 6
)

// Importer is the part of the public API that an upload uses.
type Importer interface {
	Import(context.Context, *api.ImportRequest) (*api.ImportResponse, error)
}

// Upload is one run of imports.
type Upload struct {
	to     Importer
	reader traces.Reader
	batch  []*api.Record
	size   int
	calls  *errgroup.Group

	mu    sync.Mutex
	total *api.ImportResponse
}

// New returns an upload. If vp is not empty, it replaces the vantage point that each trace names.
func New(to Importer, vp route.VP) *Upload {
	return &Upload{to: to, reader: traces.Reader{VP: vp}, total: &api.ImportResponse{Skipped: map[string]uint32{}}}
}

// Files imports the files; "-" is standard input. It goes on after a broken one, but not after the cluster has
// refused. The totals are good beside an error too.
func (u *Upload) Files(ctx context.Context, paths []string) (*api.ImportResponse, error) {
	u.calls, ctx = errgroup.WithContext(ctx)
	u.calls.SetLimit(callsAtOnce)
	defer u.reader.ShowProgress(paths)()
	var broken []error
	for _, path := range paths {
		if err := u.file(ctx, path); ctx.Err() != nil {
			break
		} else if err != nil {
			broken = append(broken, err)
		}
	}
	u.flush(ctx)
	interrupted := ctx.Err()
	err := cmp.Or(u.calls.Wait(), interrupted)
	for reason, n := range u.reader.Skipped {
		u.total.Skipped[string(reason)] += uint32(n)
	}
	return u.total, errors.Join(append(broken, err)...)
}

func (u *Upload) file(ctx context.Context, path string) error {
	file, name, err := input.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	saved, err := traces.SavedAt(file)
	if err != nil {
		return err
	}
	content, err := input.Decompress(u.reader.Counted(file))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if head, _ := content.Peek(len(routepack.Magic)); string(head) == routepack.Magic { // a read error shows again below
		return u.packs(ctx, name, content)
	}
	return u.reader.Read(ctx, traces.Source{Name: name, Content: content, Saved: saved}, func(r route.Record) error {
		u.add(ctx, r)
		return nil
	})
}

func (u *Upload) packs(ctx context.Context, name string, content io.Reader) error {
	if u.reader.VP != "" {
		return fmt.Errorf("%s: the vantage points of a bulk file cannot be renamed", name)
	}
	for n := 1; ctx.Err() == nil; n++ {
		pack, err := routepack.Next(content)
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			_, err = routepack.VPOf(pack)
		}
		if err != nil {
			return fmt.Errorf("%s: pack %d: %w", name, n, err)
		}
		u.send(ctx, &api.ImportRequest{Bulk: pack})
	}
	return nil
}

func (u *Upload) add(ctx context.Context, r route.Record) {
	// The cluster refuses a whole call for one bad record.
	record := wire.Record(r)
	if _, err := wire.ParseRecord(record); err != nil || r.Dest.IP().IsUnspecified() {
		u.count(&api.ImportResponse{Skipped: map[string]uint32{string(traces.Malformed): 1}})
		return
	}
	u.batch, u.size = append(u.batch, record), u.size+proto.Size(record)
	if len(u.batch) == recordsAtOnce || u.size >= bytesAtOnce {
		u.flush(ctx)
	}
}

func (u *Upload) flush(ctx context.Context) {
	if len(u.batch) > 0 {
		u.send(ctx, &api.ImportRequest{Records: u.batch})
		u.batch, u.size = nil, 0
	}
}

func (u *Upload) send(ctx context.Context, req *api.ImportRequest) {
	u.calls.Go(func() error {
		res, err := u.to.Import(ctx, req)
		u.count(res)
		return err
	})
}

func (u *Upload) count(res *api.ImportResponse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.total.AsOf, u.total.Stored = cmp.Or(res.GetAsOf(), u.total.GetAsOf()), u.total.GetStored()+res.GetStored()
	for reason, n := range res.GetSkipped() {
		u.total.Skipped[reason] += n
	}
}
