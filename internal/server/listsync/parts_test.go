package listsync

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// ailing is a cluster that saves each change of destinations, and then fails unless it was told not to wait.
type ailing struct {
	*cluster
	failure error
}

func (c ailing) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	if _, err := c.Commit(ctx, &catalog.Entry{}); err != nil {
		return nil, err
	}
	ack, _ := c.cluster.UpdateDestinations(ctx, req)
	if Hurried(ctx) {
		return ack, nil
	}
	return nil, c.failure
}

func TestNoPartOfAListIsSentTwice(t *testing.T) {
	for failure, starts := range map[error]int{ErrSaved: 1, errors.New("the answer was lost"): 4} {
		dir, to := t.TempDir(), ailing{cluster: &cluster{catalog: catalog.New()}}
		files := Files{Destinations: filepath.Join(dir, "list.txt")}
		restart := func() error {
			lists, err := files.Read()
			if err != nil {
				t.Fatal(err)
			}
			_, err = lists[0].Send(t.Context(), to, dir)
			return err
		}
		write(t, files.Destinations, "192.0.2.1")
		if err := restart(); err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		for i := range 20_001 {
			fmt.Fprintf(&text, "10.0.%d.%d\n", i>>8, i&255)
		}
		write(t, files.Destinations, text.String())
		to.asked, to.failure = "", failure
		for i := range starts {
			if err := restart(); (err == nil) != (i == starts-1) {
				t.Errorf("%v, start %d: error %v", failure, i+1, err)
			}
		}
		if to.asked != "[] +20000 -0; [] +1 -0; [] +0 -1; " {
			t.Errorf("%v: asked for %q", failure, to.asked)
		}
	}
}

func TestTwoServersWithOneFileSendItOnce(t *testing.T) {
	to := spelling{&cluster{catalog: catalog.New()}}
	to.meanwhile = func() { // the other has sent it, but has yet to record that it has finished
		r := &record{host: to, key: "list/destinations"}
		if err := errors.Join(r.read(t.Context()), listOf(t, "destinations", "1", 0).sendRest(t.Context(), r)); err != nil {
			t.Error(err)
		}
	}
	list, dir := listOf(t, "destinations", "1", 0), t.TempDir()
	for _, want := range []error{catalog.ErrOvertaken, nil} {
		if _, err := list.Send(t.Context(), to, dir); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if got := short.Replace(to.asked); got != "+1-" {
		t.Errorf("asked for %q", got)
	}
}
