package listsync

import (
	"context"
	"crypto/sha256"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/target"
)

// byFirstHosts is the request that earlier releases made of rows. It merges the prefixes that begin alike.
func byFirstHosts(rows []target.Row) *api.UpdateDestinationsRequest {
	hosts := make([]target.Row, len(rows))
	for i, r := range rows {
		hosts[i] = target.BareRow(r.First())
		hosts[i].Labels = r.Labels
	}
	return adding(target.Distinct(hosts, &target.Warnings{}))
}

// formerRequest is the one that format 2 made of the list.
func (l *List) formerRequest() proto.Message {
	switch req := l.request.(type) {
	case *api.UpdateDestinationsRequest:
		return byFirstHosts(l.rows)
	case *api.SetInventoryRequest:
		req = proto.CloneOf(req)
		for _, port := range req.GetInterfaces() {
			port.PrefixLength = 0
		}
		return req
	}
	return l.request
}

// byTargets is the request by which format 3 knew rows: with the addresses that they would have in an empty cluster, and no lengths.
func byTargets(rows []target.Row) *api.UpdateDestinationsRequest {
	req := asWritten(rows)
	targets, _ := new(target.Table).Add(rows, false, func(route.Addr) bool { return false }, &target.Warnings{})
	for i, d := range req.GetAdd() {
		d.Address = targets[i].String()
	}
	return req
}

// recogniseTargets gives destinations the digest that format 3 did, if they are known by it and no prefix has changed its length.
func (l *List) recogniseTargets(c *loaded, last *seen) error {
	if len(l.rows) == 0 || c.knows(l.digest) || last.Digest == l.digest {
		return nil
	}
	networks := func(members []string) []string {
		return slices.DeleteFunc(slices.Clone(members), func(member string) bool {
			prefix, err := netip.ParsePrefix(member)
			return err != nil || prefix.IsSingleIP()
		})
	}
	old, err := digestOf(byTargets(l.rows))
	had := networks(c.Members)
	changed := !slices.Equal(had, networks(l.members))
	if len(had) == 0 { // releases before format 3 recorded no lengths
		changed = changed && l.Asked && last.Written != 0 && l.written > last.Written
	}
	if c.Digest == old && !changed || c.Digest != old && (c.knows(old) || last.Digest == old) {
		l.digest = old
	}
	return err
}

// recognise keeps an upgrade from passing for an edit, where an earlier release read the same file otherwise.
func (l *List) recognise(c *loaded, last *seen) error {
	if err := l.recogniseTargets(c, last); err != nil {
		return err
	}
	hasPrefix := func(member string) bool { return strings.Contains(member, "/") }
	if last.Digest == l.digest || last.Written != 0 && l.written > last.Written {
		return nil
	}
	if len(last.Members) > 0 { // as only release 0.1.0 noted, which read other labels
		readings, err := lists.FormerDestinations(l.path)
		if err != nil {
			return err
		}
		for _, rows := range append(readings, l.rows) {
			if sent, err := digestOf(byFirstHosts(rows)); err == nil && sent == last.Digest {
				last.Digest = l.digest
			}
		}
	}
	if c.knows(l.digest) || slices.ContainsFunc(c.Members, hasPrefix) {
		return nil
	}
	sent, err := digestOf(l.formerRequest())
	if c.knows(sent) || last.Digest == sent {
		l.digest = sent
	}
	return err
}

// presumeLoaded makes up the record that a backup of release 0.1.0 lacks. If the cluster has only some of the file's destinations,
// the others were removed by hand or are new, and nothing tells which. The file then counts as an old copy until it is touched.
func (l *List) presumeLoaded(ctx context.Context, r *record, last seen) error {
	if r.stored != nil || last.Digest != (digest{}) {
		return nil
	}
	var tracked []string
	for _, row := range l.rows {
		if _, found := slices.BinarySearchFunc(r.inherited, row.First(), route.Addr.Compare); found {
			tracked = append(tracked, row.First().String())
		}
	}
	if len(tracked) == 0 || len(tracked) == len(l.rows) {
		return nil
	}
	unknown := sha256.Sum256([]byte("0.1.0"))
	return r.write(ctx, loaded{Digest: unknown, Written: l.written, Load: 1, Members: union(tracked), Earlier: []digest{l.digest}})
}
