package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/link"
)

var errTooOld = errors.New("runs a release from before 0.4.0, which would ignore the parts of a request that it does not know, and might do more than was asked. " +
	"Upgrade the servers first, and use their own release's program until then")

// vet returns an answer if its server refuses fields that it does not know, and otherwise why it may not be called.
// A field that is dropped may be a selector, and the call would then be about everything.
func (p *pool) vet(ctx context.Context, header http.Header, a attempt) attempt {
	strict := &p.standings[a.server].strict
	if strict.Load() {
		return a
	}
	if a.res.Header.Get(link.StrictHeader) == "" {
		// The server may not say, or a proxy may drop the word. So it is tried with a field that no release will have, in the call that needs no quorum.
		trial := &http.Request{Method: http.MethodPost, URL: &url.URL{Path: api.ChangewatchGetStatusProcedure}, Header: http.Header{
			"Content-Type": {"application/proto"}, "Authorization": header["Authorization"], "User-Agent": header["User-Agent"],
		}}
		unknown := protowire.AppendVarint(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.VarintType), 1)
		switch tried := p.fetchUnvetted(ctx, trial, unknown, a.server); {
		case !tried.settles():
			return tried
		case tried.res.StatusCode == http.StatusOK:
			return attempt{server: a.server, err: connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s %w", p.servers[a.server], errTooOld))}
		case tried.res.StatusCode != http.StatusBadRequest: // a token that is no good for that is good for nothing
			return a
		}
	}
	strict.Store(true)
	return a
}
