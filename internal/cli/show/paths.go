package show

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"

	"changewatch.dev/changewatch/api"
)

// pagesAtOnce is how many pages are formatted side by side. One core cannot keep up with a server.
const pagesAtOnce = 8

// pathColumns has fixed widths, because a list of millions cannot wait to be measured.
const pathColumns = "%-16s  %-18s  %s\n"

// formatted is a page as text, or the reason why the list ends.
type formatted struct {
	text []byte
	err  error
}

// Paths writes a list of paths as a table or as JSON lines. It stops after limit paths, if that is above zero.
func Paths(w io.Writer, pages iter.Seq2[*api.ListPathsResponse, error], limit int, asJSON bool) error {
	queue, stop := make(chan chan formatted, pagesAtOnce), make(chan struct{})
	defer close(stop)
	go func() {
		defer close(queue)
		listed, heading := 0, !asJSON
		for page, err := range pages {
			done := make(chan formatted, 1)
			select {
			case queue <- done:
			case <-stop:
				return
			}
			if err != nil {
				done <- formatted{err: err}
				return
			}
			if limit > 0 {
				page.Paths = page.Paths[:min(len(page.Paths), limit-listed)]
			}
			go func(heading bool) { done <- formatPage(page, heading, asJSON) }(heading)
			if listed, heading = listed+len(page.Paths), false; limit > 0 && listed == limit {
				return
			}
		}
	}()
	for done := range queue {
		page := <-done
		if _, err := w.Write(page.text); page.err != nil || err != nil {
			return cmp.Or(page.err, err)
		}
	}
	return nil
}

func formatPage(page *api.ListPathsResponse, heading, asJSON bool) formatted {
	var out bytes.Buffer
	if heading {
		fmt.Fprintf(&out, pathColumns, "VANTAGE POINT", "DESTINATION", "STATE")
	}
	for _, p := range page.GetPaths() {
		if !asJSON {
			Path(&out, p)
		} else if err := Line(&out, page.GetAsOf(), p); err != nil {
			return formatted{err: err}
		}
	}
	return formatted{text: out.Bytes()}
}

// Path writes one path, with whichever routes it has.
func Path(w io.Writer, p *api.Path) {
	state := cmp.Or(api.Name(p.GetState()), either(p.GetPresumedBack() != nil, "presumed_back", api.Name(p.GetStaleness())), "current")
	if p.HiddenShare != nil {
		state += either(p.GetHiddenShare() < 1, "; may cross", "; crosses") + " it unseen, as inferred from the IGP"
	}
	if p.GetUsualUnknown() {
		state += "; no usual route is known"
	}
	writePath(w, p, state)
}

// Unreturned writes a path that is not known to be back, with its state in the event that moved it, if any, and why it is not probed, if so.
func Unreturned(w io.Writer, p *api.Path) {
	state, why := api.Name(p.GetState()), p.GetStaleness()
	switch {
	case why != 0 && why != api.Staleness_STALENESS_SUSPECTED && why != api.Staleness_STALENESS_DOUBTED:
		state = join(", ", state, "not known: "+staleness[why])
	case state == "":
		state = either(p.GetCurrent(), "on another route", "not known: it has yet to be traced")
	}
	writePath(w, p, state)
}

func writePath(w io.Writer, p *api.Path, state string) {
	fmt.Fprintf(w, pathColumns, p.GetVantagePoint(), p.GetDestination(), state)
	for i, r := range [...]*api.Route{p.GetRoute(), p.GetOldRoute(), p.GetNewRoute()} {
		if r != nil {
			fmt.Fprintf(w, "  %s  %s\n", [...]string{"via", "old", "new"}[i], inline(r)+either(i == 1, lastTraced(r), ""))
		}
	}
	if p.GetOldRoute() != nil && p.GetNewRoute() == nil && p.GetState() == api.PathState_PATH_STATE_INFERRED_CHANGED {
		fmt.Fprintln(w, "  new  not known")
	}
}

// lastTraced dates an old route, which the path may have left unseen before the event.
func lastTraced(r *api.Route) string {
	at := cmp.Or(r.GetMeasuredAt(), r.GetLastTracedAt())
	return either(at == nil, "", ", last traced at "+When(at))
}
