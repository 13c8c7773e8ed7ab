package export

import (
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// row is a struct whose parquet tags name the columns of a table, and whose cells are those columns as text.
type row interface{ cells() []string }

// traceRow has one entry for each hop in Hops, RTTs and Carried.
type traceRow struct {
	VP      string    `parquet:"vantage_point,dict"`
	Dest    string    `parquet:"destination"`
	At      int64     `parquet:"measured_at,timestamp(millisecond)"`
	Stop    string    `parquet:"stop,dict"`
	Code    int32     `parquet:"code"`
	Mixed   bool      `parquet:"mixed"`
	OwnFlow bool      `parquet:"own_flow"`
	Hops    []string  `parquet:"hops,list"`
	RTTs    []float64 `parquet:"rtts_ms,list"`
	Carried []bool    `parquet:"carried,list"`
}

func rowOfRecord(r route.Record) traceRow {
	t := &r.Trace
	out := traceRow{
		VP: string(r.VP), Dest: r.Dest.String(), At: int64(t.At), Stop: t.Route.Stop.String(), Code: int32(t.Route.Code),
		Mixed: t.Mixed, OwnFlow: r.OwnFlow, Hops: names(t.Route.Hops),
	}
	for i := range t.Route.Hops {
		d := detailAt(t, i)
		out.RTTs, out.Carried = append(out.RTTs, millis(d.RTT)), append(out.Carried, d.Carried)
	}
	return out
}

func (r traceRow) cells() []string {
	rtts, carried := make([]string, len(r.Hops)), make([]string, len(r.Hops))
	for i := range r.Hops {
		rtts[i], carried[i] = strconv.FormatFloat(r.RTTs[i], 'f', -1, 64), strconv.FormatBool(r.Carried[i])
	}
	return []string{
		r.VP, r.Dest, timeCell(r.At), r.Stop, strconv.Itoa(int(r.Code)), strconv.FormatBool(r.Mixed), strconv.FormatBool(r.OwnFlow),
		listCell(r.Hops), listCell(rtts), listCell(carried),
	}
}

// pathRow leaves a time or stop null where there is no such route.
type pathRow struct {
	Event         uint64   `parquet:"event"`
	VP            string   `parquet:"vantage_point,dict"`
	Dest          string   `parquet:"destination"`
	State         string   `parquet:"state,dict"`
	OldAt         int64    `parquet:"old_measured_at,optional,timestamp(millisecond)"`
	OldStop       string   `parquet:"old_stop,optional,dict"`
	OldHops       []string `parquet:"old_hops,list"`
	NewAt         int64    `parquet:"new_measured_at,optional,timestamp(millisecond)"`
	NewStop       string   `parquet:"new_stop,optional,dict"`
	NewHops       []string `parquet:"new_hops,list"`
	PredictedStop string   `parquet:"predicted_stop,optional,dict"`
	PredictedHops []string `parquet:"predicted_hops,list"`
	Choices       []string `parquet:"predicted_choices,list"`
}

func rowOfPath(p Path) pathRow {
	out := pathRow{Event: p.Event, VP: string(p.VP), Dest: p.Dest.String(), State: p.State}
	if t := p.Old; t != nil {
		out.OldAt, out.OldStop, out.OldHops = int64(t.At), t.Route.Stop.String(), names(t.Route.Hops)
	}
	if t := p.New; t != nil {
		out.NewAt, out.NewStop, out.NewHops = int64(t.At), t.Route.Stop.String(), names(t.Route.Hops)
	}
	if r := p.Predicted; r != nil {
		out.PredictedStop, out.PredictedHops = r.Stop.String(), names(r.Hops)
	}
	for _, c := range p.Choices {
		out.Choices = append(out.Choices, strconv.Itoa(c.TTL)+"="+strings.Join(c.Hops, "|"))
	}
	return out
}

func (r pathRow) cells() []string {
	return []string{
		strconv.FormatUint(r.Event, 10), r.VP, r.Dest, r.State,
		timeCell(r.OldAt), r.OldStop, listCell(r.OldHops),
		timeCell(r.NewAt), r.NewStop, listCell(r.NewHops),
		r.PredictedStop, listCell(r.PredictedHops), listCell(r.Choices),
	}
}

func timeCell(ms int64) string {
	if ms == 0 {
		return ""
	}
	return route.Time(ms).Std().Format("2006-01-02T15:04:05.000Z")
}

func listCell(items []string) string { return strings.Join(items, " ") }
