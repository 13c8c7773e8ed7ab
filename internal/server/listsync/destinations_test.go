package listsync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// tracking is a server whose catalog takes the destinations of its one file.
type tracking struct {
	*cluster
	t   *testing.T
	dir string
}

func newTracking(t *testing.T) tracking {
	return tracking{&cluster{catalog: catalog.New()}, t, t.TempDir()}
}

func (c tracking) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	l := &catalog.Listing{}
	for _, d := range req.GetAdd() {
		r, _ := wire.ParseDest(d.GetAddress())
		r.Labels = d.GetLabels()
		l.Add = append(l.Add, r)
	}
	for _, text := range req.GetRemove() {
		r, _ := wire.ParseDest(text)
		l.Remove = append(l.Remove, r)
	}
	_, err := c.Commit(ctx, &catalog.Entry{Listing: l})
	return &api.Ack{}, err
}

// read writes the file in some minute, with a row for each word.
func (c tracking) read(rows string, minute int) *List {
	files := Files{Destinations: filepath.Join(c.dir, "list.csv")}
	write(c.t, files.Destinations, "address,for\n"+strings.ReplaceAll(rows, " ", "\n"))
	errTime := os.Chtimes(files.Destinations, time.Time{}, time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC))
	lists, err := files.Read()
	if err := errors.Join(errTime, err); err != nil {
		c.t.Fatal(err)
	}
	return &lists[0]
}

// load returns what is tracked afterwards, and any error.
func (c tracking) load(l *List) string {
	var got []string
	_, err := l.Send(c.t.Context(), c, c.dir)
	for _, dest := range c.catalog.Common() {
		got = append(got, fmt.Sprintf("%v,%s", dest, c.catalog.Labels(dest)["for"]))
	}
	if err != nil {
		got = append(got, err.Error())
	}
	return strings.Join(got, " ")
}

func TestEditsOfAListKeepEachPrefixTracked(t *testing.T) {
	c := newTracking(t)
	for minute, step := range [][2]string{
		{"10.0.0.0/24,small", "10.0.0.1,small"},
		{"10.0.0.0/16,big 10.0.0.0/24,small", "10.0.0.1,small 10.0.1.1,big"},
		{"10.0.0.0/16,big", "10.0.1.1,big"},
		{"10.0.1.1,host", "10.0.1.1,host"},
		{"10.0.1.0/24,net", "10.0.1.2,net"},
		{"10.0.1.0/24,net 10.0.1.1,host", "10.0.1.1,host 10.0.1.2,net"},
		{"10.0.1.1,host", "10.0.1.1,host"},
		{"10.0.1.0/24,net 10.0.1.1,host", "10.0.1.1,host 10.0.1.2,net"},
		{"10.0.1.0/24,net", "10.0.1.2,net"},
		{"10.9.0.0/24,other", "10.9.0.1,other"},
	} {
		if got := c.load(c.read(step[0], minute)); got != step[1] {
			t.Fatalf("%s gives %s, want %s", step[0], got, step[1])
		}
	}
}

func TestAnUpgradeFromAddressesToPrefixesIsNoEdit(t *testing.T) {
	const file = "10.0.0.0/16,big 10.0.0.0/24,small 10.1.0.0/24,removed"
	c := newTracking(t)
	old := c.read("10.0.0.1,small 10.1.0.1,removed", 0) // as format 2 read that file
	c.load(old)
	_, _ = c.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Remove: []string{"10.1.0.1"}})
	for range 2 {
		if got := c.load(c.read(file, 0)); got != "10.0.0.1,small" {
			t.Errorf("a restart gives %s", got)
		}
	}
	if got := c.load(c.read(file, 1)); got != "10.0.0.1,small 10.0.1.1,big 10.1.0.1,removed" {
		t.Errorf("once touched it gives %s", got)
	}
	for _, e := range c.catalog.Edits()[2:] {
		if len(e.Remove) > 0 {
			t.Errorf("%v lost their routes", e.Remove)
		}
	}
}

func TestSubnetsThatAnEarlierReleaseLeftOutAreNoEdit(t *testing.T) {
	files := Files{Inventory: filepath.Join(t.TempDir(), "inventory.csv")}
	var read []List
	for _, text := range []string{"192.0.2.1,core1", "192.0.2.1/30,core1"} {
		write(t, files.Inventory, text)
		lists, err := files.Read()
		if read = append(read, lists...); err != nil {
			t.Fatal(err)
		}
	}
	old, now := read[0], read[1]
	if old.digest == now.digest {
		t.Fatal("the subnet was not read")
	}
	if err := now.recognise(&loaded{Digest: old.digest}, &seen{Digest: old.digest, Written: now.written}); err != nil || now.digest != old.digest {
		t.Errorf("it would be sent again; error %v", err)
	}
}
