package show

import (
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
)

// Watchlist writes its rows, and what they cost.
func Watchlist(w io.Writer, list *api.ListWatchlistResponse) {
	t := newTable(w, "DESTINATIONS", "INTERVAL", "PACKETS", "PATHS")
	for _, row := range list.GetRows() {
		t.row(row.GetDestinations(), either(row.GetInterval() == nil, "-", span(row.GetInterval().AsDuration())), dash(packets(row.GetPackets())), Number(row.GetPaths()))
	}
	t.Flush()
	if r := list.GetReservation(); r != nil {
		fmt.Fprintf(w, "\n%s.\n", reservation(r))
	}
	footer(w, list.GetAsOf())
}

func packets(p *api.Packets) string {
	return p.GetProtocol() + either(p.GetPort() == 0, "", fmt.Sprint(" port ", p.GetPort())) + either(p.GetSize() == 0, "", fmt.Sprintf(", %d bytes", p.GetSize()))
}

func reservation(r *api.Reservation) string {
	return fmt.Sprintf("%s on an interval, %s overdue; up to %.1f%% of a budget is reserved, or %.1f probes a second at %s",
		Count(r.GetPaths(), "path"), either(r.GetOverdue() == 0, "none", Number(r.GetOverdue())), 100*r.GetShare(), r.GetProbesPerSecond(), Text(r.GetVantagePoint()))
}
