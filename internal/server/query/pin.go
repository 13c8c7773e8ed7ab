package query

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

func (c *choice) pin() wire.Pin {
	if c.Event == nil {
		return wire.Pin{}
	}
	return wire.Pin{Event: uint64(c.Event.ID), Round: uint32(c.Event.Round)}
}

// listedEvent returns the round that a page is to be read from: the one that the listing began with.
func (a *answer) listedEvent(req *api.ListPathsRequest) (*event.Event, error) {
	switch _, pin, ok := wire.Unpin(req.GetPageToken()); {
	case !ok:
		return nil, errToken
	case pin.Event != 0:
		return a.pinned(pin)
	}
	return a.findEvent(req.GetEventId(), req.GetRound())
}

// pinned fails if the round has been merged. Its paths have then left it, some of them perhaps unlisted.
func (a *answer) pinned(pin wire.Pin) (*event.Event, error) {
	own, err := a.findEvent(pin.Event, pin.Round)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	} else if err != nil || uint64(own.ID) != pin.Event || own.Status == event.Merged {
		return nil, notFound("round %d of event %d was merged into another event, or aged out, while its paths were being listed: list them again", pin.Round, pin.Event)
	}
	return own, nil
}

// seal names a page's round and gives it its token. Before the last page it makes sure that no shard has passed the round's paths on.
func (s *Service) seal(ctx context.Context, page *api.ListPathsResponse, c *choice, next string) (err error) {
	pin := c.pin()
	page.EventId, page.Round = pin.Event, pin.Round
	if wire.SetNextPage(page, next); next == "" && c.Event != nil && c.Event.Status.Live() {
		_, err = s.begin(ctx).pinned(pin)
	}
	return err
}
