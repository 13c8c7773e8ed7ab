package listsync

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/store/target"
)

// byFirstHosts is the request that earlier releases made of rows. It merges the prefixes that begin alike.
func byFirstHosts(rows []target.Row) *api.UpdateDestinationsRequest {
	hosts := make([]target.Row, len(rows))
	for i, r := range rows {
		hosts[i] = target.BareRow(r.First())
		hosts[i].Labels = r.Labels
	}
	return adding(target.Distinct(hosts, &target.Warnings{}), nil)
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

// recognise keeps an upgrade from passing for an edit, where an earlier release read the same file otherwise.
func (l *List) recognise(c *loaded, last *seen) error {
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
