package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
)

func (s *Server) rules(ctx context.Context) (rules *catalog.Rules, asOf route.Time, err error) {
	asOf, err = s.ReadCatalog(ctx, func(c *catalog.State) { rules = c.Rules() })
	return rules, asOf, err
}

// SetVantagePoints adds vantage points, or changes their settings.
func (s *Server) SetVantagePoints(ctx context.Context, req *api.SetVantagePointsRequest) (*api.Ack, error) {
	vps, err := parseEach(req.GetNames(), wire.ParseVP)
	change := &catalog.RuleChange{VPs: vps, Labels: req.GetLabels(), Removed: new(false)}
	switch {
	case err != nil:
		return nil, err
	case wire.CheckLabels(req.GetLabels()) != nil:
		return nil, invalid("%w", wire.CheckLabels(req.GetLabels()))
	case req.GetBudget() > maxBudget:
		return nil, invalid("a budget may be %d probes a second at most, not %d", maxBudget, req.GetBudget())
	case len(vps) == 0 && (req.Budget == nil || len(req.GetLabels()) > 0):
		return nil, invalid("name some vantage points; without any, only the default budget can be set")
	case req.Budget != nil:
		change.Budget = new(int(req.GetBudget()))
	}
	if len(vps) == 0 {
		return s.commit(ctx, &catalog.Entry{Rules: change})
	}
	return s.commit(ctx, &catalog.Entry{Rules: change, Edit: &edit.Edit{AddVPs: vps}})
}

// RemoveVantagePoints stops probing from vantage points, and drops their paths.
func (s *Server) RemoveVantagePoints(ctx context.Context, req *api.RemoveVantagePointsRequest) (*api.Ack, error) {
	vps, err := s.knownVantagePoints(ctx, req.GetNames())
	if err != nil {
		return nil, err
	}
	if len(vps) == 0 {
		return nil, invalid("no vantage point is named")
	}
	return s.commit(ctx, &catalog.Entry{Rules: &catalog.RuleChange{VPs: vps, Removed: new(true)}, Edit: &edit.Edit{RemoveVPs: vps}})
}

// knownVantagePoints refuses a misspelt name, lest an operator believe that a vantage point was stopped.
// The catalog knows all but those that an earlier release stored and that have not called since, so stopping waits for no shard.
func (s *Server) knownVantagePoints(ctx context.Context, names []string) ([]route.VP, error) {
	vps, err := parseEach(names, wire.ParseVP)
	if err != nil || len(vps) == 0 {
		return nil, err
	}
	rules, _, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	_, unplaced := s.lookUp(vps)
	for _, name := range unplaced {
		if _, named := rules.VPs[name]; named {
			continue
		}
		census, err := s.Census(ctx, s.ShardOf(name))
		if err != nil {
			return nil, unavailable("nothing was changed, since %q may be misspelt and the shard that would know does not answer: %s", name, err.Error())
		}
		if census[0].Find(name) == nil {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no vantage point %q", name))
		}
	}
	return vps, nil
}

// labelled returns the vantage points that have some labels, and never none. It needs no shard.
func (s *Server) labelled(ctx context.Context, labels map[string]string) (vps []route.VP, err error) {
	rules, _, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	for name, vp := range rules.VPs {
		if !vp.Removed && wire.HasLabels(vp.Labels, labels) {
			vps = append(vps, name)
		}
	}
	if len(vps) == 0 || slices.Contains(slices.Collect(maps.Values(labels)), "") {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no vantage point has those labels"))
	}
	return vps, nil
}

// SetPaused stops or restarts probing.
func (s *Server) SetPaused(ctx context.Context, req *api.SetPausedRequest) (*api.Ack, error) {
	vps, err := s.knownVantagePoints(ctx, req.GetVantagePoints())
	if err != nil {
		return nil, err
	}
	if labels := req.GetVantagePointLabels(); len(labels) > 0 {
		labelled, err := s.labelled(ctx, labels)
		if err != nil {
			return nil, err
		}
		vps = append(vps, labelled...)
	}
	if len(vps) > 0 && !req.GetPaused() {
		rules, _, err := s.rules(ctx)
		if err != nil {
			return nil, err
		}
		if rules.Paused {
			return nil, refused("the whole cluster is paused: resume it first")
		}
	}
	return s.commit(ctx, &catalog.Entry{Rules: &catalog.RuleChange{VPs: vps, Paused: new(req.GetPaused())}})
}

// ListExclusions returns the networks that get no probe.
func (s *Server) ListExclusions(ctx context.Context, req *api.ListExclusionsRequest) (*api.ListExclusionsResponse, error) {
	rules, asOf, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	rest, err := wire.From(rules.Excluded, req.GetPageToken(), wire.ParsePrefix, netip.Prefix.Compare)
	if err != nil {
		return nil, err
	}
	res := &api.ListExclusionsResponse{AsOf: wire.Stamp(asOf)}
	for _, prefix := range rest {
		if wire.Full(len(res.Prefixes), req.GetPageSize()) {
			res.NextPageToken = prefix.String()
			break
		}
		res.Prefixes = append(res.Prefixes, prefix.String())
	}
	return res, nil
}

// UpdateExclusions adds and removes exclusions.
func (s *Server) UpdateExclusions(ctx context.Context, req *api.UpdateExclusionsRequest) (*api.Ack, error) {
	add, errAdd := parseEach(req.GetAdd(), wire.ParsePrefix)
	remove, errRemove := parseEach(req.GetRemove(), wire.ParsePrefix)
	if err := cmp.Or(errAdd, errRemove); err != nil {
		return nil, err
	}
	return s.commit(ctx, &catalog.Entry{Rules: &catalog.RuleChange{Exclude: add, Allow: remove, At: s.replicas.Now()}})
}

// SetOrigins replaces the prefix-to-AS table.
func (s *Server) SetOrigins(ctx context.Context, req *api.SetOriginsRequest) (*api.Ack, error) {
	table, err := parseOrigins(req.GetOrigins(), !s.Mixed())
	if err != nil {
		return nil, err
	}
	return s.commit(ctx, &catalog.Entry{Origins: table})
}

// parseOrigins goes by the last row of a prefix. With several, it keeps the others as its further origins.
func parseOrigins(origins []*api.Origin, several bool) (*asn.Table, error) {
	table := &asn.Table{}
	add := table.Add
	if several {
		add = table.AddRow
	}
	for i, o := range origins {
		prefix, err := wire.ParsePrefix(o.GetPrefix())
		if err != nil {
			return nil, invalid("origin %d: %w", i+1, err)
		}
		add(prefix, route.ASN(o.GetAsn()))
	}
	return table, nil
}

// Hint has something probed at once.
func (s *Server) Hint(ctx context.Context, req *api.HintRequest) (*api.Ack, error) {
	if min(len(req.GetHops()), 1)+min(int(req.GetAsn()), 1)+min(len(req.GetPrefix()), 1) != 1 || len(req.GetHops()) > 2 {
		return nil, invalid("a hint names one hop, the two ends of a link, an AS or a prefix")
	}
	if len(req.GetHops()) > 0 {
		subjects, err := s.HintedHops(ctx, req.GetHops())
		if err != nil {
			return nil, err
		}
		entry := &catalog.Entry{}
		for _, hops := range subjects {
			entry.Hints = append(entry.Hints, event.Hint{Hops: hops})
		}
		return s.commit(ctx, entry)
	}
	hint := event.Hint{AS: route.ASN(req.GetAsn())}
	if req.GetPrefix() != "" {
		prefix, err := wire.ParsePrefix(req.GetPrefix())
		if err != nil {
			return nil, invalid("%w", err)
		}
		hint.Prefix = prefix.String()
	}
	return s.commit(ctx, &catalog.Entry{Hints: []event.Hint{hint}})
}
