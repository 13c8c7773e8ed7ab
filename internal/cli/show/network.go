package show

import (
	"fmt"
	"io"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
)

// Network writes "peer AS64510 (Name)", or as much of it as is known.
func Network(n *api.Network) string {
	return join(" ", api.Name(n.GetRelation()), named(asName(n.GetAsn()), n.GetName()))
}

// Side says on which side of the operator's border something is.
func Side(l *api.Locality) string {
	if l.GetDirectionUnknown() {
		return "not known whose it is: replies may be lost on the way back"
	}
	switch l.GetSide() {
	case api.Side_SIDE_INSIDE:
		return "inside our network"
	case api.Side_SIDE_BORDER:
		return "at our border with " + Network(l.GetNeighbour())
	case api.Side_SIDE_BEYOND:
		return join(", at ", "beyond our network", Network(l.GetNeighbour()))
	case api.Side_SIDE_UNKNOWN:
		return "not known whether it is ours"
	}
	return ""
}

// Whose is Side, and says so if that is a guess.
func Whose(l *api.Locality) string {
	return either(l == nil || l.GetSure() || l.GetDirectionUnknown() || l.GetSide() == api.Side_SIDE_UNKNOWN, "", "perhaps ") + Side(l)
}

// RouterMessage writes when who said what.
func RouterMessage(m *api.RouterMessage) string {
	return fmt.Sprintf("%s %s by %s: %s", m.GetAt().AsTime().Format(time.TimeOnly), Text(m.GetRouter()), m.GetFeed(), Text(m.GetText()))
}

// Networks writes the operator's own ASes and their neighbours.
func Networks(w io.Writer, list *api.ListNetworksResponse) {
	t := newTable(w, "AS", "RELATION", "NAME", "ADDRESSES")
	for _, n := range list.GetNetworks() {
		t.row(asName(n.GetAsn()), api.Name(n.GetRelation()), dash(n.GetName()), strings.Join(n.GetAddresses(), " "))
	}
	t.Flush()
	footer(w, list.GetAsOf())
}
