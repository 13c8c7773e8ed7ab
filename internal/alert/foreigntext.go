package alert

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// namedCustomers bounds those in a summary, and namedRoutes the lines of the details.
const namedCustomers, namedRoutes = 5, 10

func customerName(c foreign.Customer) string {
	if name := c.Labels[catalog.CustomerLabel]; name != "" {
		return catalog.CustomerLabel + "=" + name
	}
	return asName(c.Origin)
}

func asName(as route.ASN) string { return fmt.Sprint("AS", uint32(as)) }

// describeForeign gives it all that the description of an event has, since receivers' templates count on that. It counts no path.
func (a *Alert) describeForeign(now route.Time) {
	at := wire.Stamp(now)
	a.describe(&api.Description{AsOf: at, All: &api.Impact{}, Event: &api.Event{FirstSeen: at, BeganAt: at, OpenedAt: at, Effect: &api.Effect{}, Tally: &api.Tally{}}})
}

func (f *Foreign) message() *api.ForeignRoutes {
	if f == nil {
		return nil
	}
	m := &api.ForeignRoutes{Prefixes: f.Prefixes}
	for _, r := range f.listed() {
		s := r.Stray
		one := &api.ForeignRoute{
			Prefix: s.Prefix.String(), Origin: uint32(s.Ends.Origin), Upstream: uint32(s.Ends.Upstream), Router: s.From.Router.String(),
			Within: s.Customer.Prefix.String(), Labels: s.Customer.Labels, ExpectedOrigin: uint32(s.Customer.Origin),
		}
		for _, as := range r.Upstreams {
			one.ExpectedUpstreams = append(one.ExpectedUpstreams, uint32(as))
		}
		if s.From.Peer.IsValid() {
			one.Peer = s.From.Peer.String()
		}
		if r.Probed() {
			one.Target = r.Target.String()
		}
		m.Routes = append(m.Routes, one)
	}
	return m
}

func (f *Foreign) summary(closed bool) string {
	what := "a foreign route to a prefix of "
	if f.Prefixes > 1 {
		what = fmt.Sprintf("foreign routes to %s prefixes of ", show.Number(f.Prefixes))
	}
	what += show.Text(strings.Join(f.Customers, ", "))
	if len(f.Customers) == namedCustomers {
		what += " and perhaps others"
	}
	switch {
	case closed && f.GivenUp:
		return "Not known to be over: a router has not said for a day whether BGP still shows " + what
	case closed:
		return "BGP no longer shows " + what + ", other than as expected"
	case f.Prefixes > 1:
		what += ", such as "
	default:
		what += ": "
	}
	if what += f.Routes[0].text(); len(f.Cleared) > 0 {
		what += ". It no longer shows one for " + show.Text(strings.Join(f.Cleared[max(len(f.Cleared)-namedCustomers, 0):], ", "))
	}
	return "BGP shows " + what
}

func (r *ForeignRoute) text() string {
	s, expected := r.Stray, asName(r.Stray.Customer.Origin)
	text := s.Prefix.String()
	if s.Prefix != s.Customer.Prefix {
		text += " in " + s.Customer.Prefix.String()
	}
	if text += " from " + asName(s.Ends.Origin); s.Ends.Upstream != 0 {
		text += " through " + asName(s.Ends.Upstream)
	}
	if s.Ends.Origin == s.Customer.Origin {
		expected += " through us"
		for _, as := range r.Upstreams {
			expected += " or " + asName(as)
		}
	}
	return text + ", where " + expected + " is expected"
}

func (f *Foreign) details() string {
	lines := []string{"Evidence: BGP, as routers sent it by BMP. No probe has confirmed it, and there is no event."}
	for _, r := range f.Routes[:min(len(f.Routes), namedRoutes)] {
		s := r.Stray
		line := fmt.Sprintf("Route: %s; at router %v", r.text(), s.From.Router)
		if s.From.Peer.IsValid() {
			line += fmt.Sprint(", from ", s.From.Peer)
		}
		if !s.Accepted {
			line += ", before policy"
		}
		for _, name := range slices.Sorted(maps.Keys(s.Customer.Labels)) {
			line += "; " + show.Text(name+"="+s.Customer.Labels[name])
		}
		if r.Probed() {
			line += fmt.Sprint("; target ", r.Target)
		}
		if since := cmp.Or(r.Gone, r.Unseen); since != 0 {
			line += map[bool]string{true: "; gone since ", false: "; its feed has been unable to say since "}[r.Gone != 0] + show.When(wire.Stamp(since))
		}
		lines = append(lines, line)
	}
	if more := int(f.Prefixes) - namedRoutes; more > 0 {
		lines = append(lines, "Further prefixes: "+show.Number(more))
	}
	if len(f.Cleared) > 0 {
		lines = append(lines, "BGP no longer shows one for: "+show.Text(strings.Join(f.Cleared, ", ")))
	}
	if len(f.Lost) > 0 {
		lines = append(lines, "Not known to be over, since a router has not said for a day, for: "+show.Text(strings.Join(f.Lost, ", ")))
	}
	return strings.Join(append(lines, "If they are in order, name their AS under `expected` in the configuration of alerts."), "\n")
}
