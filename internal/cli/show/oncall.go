package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// Alerts writes the alerts, and the receivers that are behind.
func Alerts(w io.Writer, list *api.ListAlertsResponse) {
	if len(list.GetAlerts())+len(list.GetNotBack())+len(list.GetNotBackClosed())+len(list.GetDegraded()) == 0 {
		fmt.Fprintln(w, "No alerts in the last hour.")
	} else {
		t := newTable(w, "STATE", "OPENED", "CLOSED", "RULES", "SUMMARY")
		for _, a := range alertRows(list) {
			t.row(a.state, When(a.opened), When(a.closed), strings.Join(a.rules, ","), a.summary)
		}
		t.Flush()
	}
	if since := list.GetPartialSince(); since != nil {
		fmt.Fprintf(w, "\nAlerts may be missing: events have not been judged on all their paths since %s. See `changewatch status`.\n", When(since))
	}
	for _, b := range list.GetBacklogs() {
		fmt.Fprintf(w, "\nNotices that receiver %q has not accepted: %d, the oldest from %s.\n", b.GetReceiver(), b.GetNotices(), ago(b.GetOldest(), list.GetAsOf()))
	}
	for _, b := range list.GetGivenUp() {
		fmt.Fprintf(w, "\nNotices that were given up for receiver %q: %d, the oldest from %s.\n", b.GetReceiver(), b.GetNotices(), ago(b.GetOldest(), list.GetAsOf()))
	}
	footer(w, list.GetAsOf())
}

type alertRow struct {
	state          string
	opened, closed *timestamppb.Timestamp
	rules          []string
	summary        string
}

// alertRows has those that fire first, and then the newest.
func alertRows(list *api.ListAlertsResponse) (rows []alertRow) {
	add := func(firing bool, opened, closed *timestamppb.Timestamp, rules []string, summary string) {
		rows = append(rows, alertRow{either(firing, "firing", "closed"), opened, closed, rules, summary})
	}
	for _, a := range list.GetAlerts() {
		add(a.GetClosedAt() == nil, a.GetOpenedAt(), a.GetClosedAt(), a.GetRules(), a.GetSummary())
	}
	for i, window := range slices.Concat(list.GetNotBack(), list.GetNotBackClosed()) {
		add(i < len(list.GetNotBack()), window.GetEnd(), nil, []string{"PathsNotBack"}, Aftermath(window))
	}
	for _, d := range list.GetDegraded() {
		add(d.GetEndedAt() == nil, d.GetAlertedAt(), d.GetEndedAt(), d.GetRules(), d.GetSummary())
	}
	slices.SortStableFunc(rows, func(a, b alertRow) int {
		return cmp.Or(cmp.Compare(b.state, a.state), b.opened.AsTime().Compare(a.opened.AsTime()))
	})
	return rows
}

// Aftermath says in a line how a window ended.
func Aftermath(w *api.Window) string {
	head := fmt.Sprintf("Maintenance %q has ended after %s: ", w.GetName(), Count(len(w.GetEventIds()), "event"))
	why := w.GetAftermath().GetDoubt()
	if n := w.GetAftermath().GetPaths(); n > 0 {
		return head + Count(n, "path") + " not known to be back" + either(why == "", "", " ("+why+")")
	}
	if n := w.GetAftermath().GetPresumed(); n > 0 {
		return head + "no path is known to be away; " + cmp.Or(why, "not traced since") + ", and presumed back: " + Number(n)
	}
	return head + "every path is back"
}

// Windows writes the maintenance windows.
func Windows(w io.Writer, list *api.ListWindowsResponse) {
	t := newTable(w, "NAME", "START", "END", "COVERS", "EVENTS", "PATHS NOT BACK")
	for _, window := range list.GetWindows() {
		covers := slices.Concat(window.GetHops(), window.GetVantagePoints())
		for _, as := range window.GetAsns() {
			covers = append(covers, asName(as))
		}
		if window.GetAllowUnreachable() {
			covers = append(covers, "(outage allowed)")
		}
		left := "-"
		if after := window.GetAftermath(); after != nil {
			left = Number(after.GetPaths()) + either(after.GetPresumed() == 0, "", " ("+Number(after.GetPresumed())+" presumed back)")
		}
		t.row(window.GetName(), When(window.GetStart()), When(window.GetEnd()), strings.Join(covers, " "), len(window.GetEventIds()), left)
	}
	t.Flush()
	footer(w, list.GetAsOf())
}

// Inventory writes named addresses.
func Inventory(w io.Writer, list *api.ListInventoryResponse) {
	t := newTable(w, "ADDRESS", "ROUTER", "INTERFACE", "SITE")
	for _, in := range list.GetInterfaces() {
		t.row(in.GetAddress(), dash(in.GetRouter()), dash(in.GetName()), dash(in.GetSite()))
	}
	t.Flush()
	footer(w, list.GetAsOf())
}
