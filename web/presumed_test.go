package web_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/report"
)

// presuming has an event of which a tenth was traced back.
type presuming struct{ incident }

func (p *presuming) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	d, err := p.incident.DescribeEvent(ctx, req)
	d.Recovery = &api.Recovery{Back: incidentPaths, Presumed: new(uint32(incidentPaths / 10 * 9)), MostAway: new(0.015), Sampled: 200}
	return d, err
}

func TestPathsThatArePresumedBackAreCalledSo(t *testing.T) {
	p := &presuming{}
	b := visitOf(t, p, "#/event/1")
	b.see("of them presumed back (at most 2% are away, with 95% confidence)")
	d, _ := p.DescribeEvent(t.Context(), &api.DescribeEventRequest{Id: 1})
	d.Event.FirstSeen = d.GetEvent().GetBeganAt()
	html, err := report.Page(&api.GetEventResponse{Event: d.GetEvent()}, d)
	path := filepath.Join(t.TempDir(), "event.html")
	if err := cmp.Or(err, os.WriteFile(path, []byte(html), 0o600)); err != nil {
		t.Fatal(err)
	}
	b.do(chromedp.Navigate("file://" + path))
	b.see("10% of its paths were known to be back, and 90% were presumed back (at most 2%")
}
