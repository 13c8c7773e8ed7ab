package listsync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/seeded"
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
		{"10.0.1.0/24,net", "10.0.1.1,net"},
		{"10.0.1.0/24,net 10.0.1.1,host", "10.0.1.1,host 10.0.1.2,net"},
		{"10.0.1.1,host", "10.0.1.1,host"},
		{"10.0.1.0/24,net 10.0.1.1,host", "10.0.1.1,host 10.0.1.2,net"},
		{"10.0.1.0/24,net", "10.0.1.2,net"},
		{"10.9.0.0/24,other", "10.9.0.1,other"},
		{"10.0.1.1,host", "10.0.1.1,host"},
		{"10.0.0.0/16,big 10.0.0.1/24,fixed", "10.0.0.1,fixed 10.0.1.2,big"},
		{"10.0.0.1,host", "10.0.0.1,host"},
		{"10.0.0.0/28,net", "10.0.0.1,net"},
	} {
		if got := c.load(c.read(step[0], minute)); got != step[1] {
			t.Fatalf("%s gives %s, want %s", step[0], got, step[1])
		}
	}
}

func TestAfterAnyEditsJustTheListsRowsAreTracked(t *testing.T) {
	rows := []string{
		"10.0.0.0/16,a", "10.0.0.0/23,b", "10.0.0.0/24,c", "10.0.1.0/24,d", "10.0.0.0/28,e",
		"10.0.0.1,f", "10.0.0.1/24,f", "10.0.0.1/32,f", "10.0.1.1,g", "10.0.0.2,h", "10.0.0.5/24,i",
	}
	label := func(row string) string { return row[strings.Index(row, ",")+1:] }
	labels := func(rows []string) (all []string) {
		for _, row := range rows {
			all = append(all, label(row))
		}
		return slices.Sorted(slices.Values(all))
	}
	seeded.Check(t, func(r *rapid.T) {
		c := newTracking(t)
		for minute, file := range rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.SampledFrom(rows), 1, 3, label), 2, 12).Draw(r, "files") {
			if got := c.load(c.read(strings.Join(file, " "), minute)); !slices.Equal(labels(strings.Fields(got)), labels(file)) {
				r.Fatalf("%v gives %s", file, got)
			}
		}
	})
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

func TestAPrefixThatChangesOnlyItsLengthIsLoadedAndKeepsItsTarget(t *testing.T) {
	for _, ofFormat3 := range []bool{false, true} {
		c := newTracking(t)
		first := c.read("10.0.0.0/24,acme 10.1.0.0/24,removed", 0)
		if ofFormat3 {
			first.digest, _ = digestOf(byTargets(first.rows))
		}
		c.load(first)
		_, _ = c.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Remove: []string{"10.1.0.0/24"}})
		for minute, file := range []string{"10.0.0.0/24,acme 10.1.0.0/24,removed", "10.0.0.0/22,acme 10.1.0.0/24,removed"} {
			if got := c.load(c.read(file, 1+minute)); got != []string{"10.0.0.1,acme", "10.0.0.1,acme 10.1.0.1,removed"}[minute] {
				t.Errorf("%s gives %s", file, got)
			}
		}
		if prefix, _ := c.catalog.Targets().Owner(c.catalog.Common()[0]); prefix.Bits() != 22 {
			t.Errorf("%v is listed", prefix)
		}
	}
}

func TestAListLeavesNothingOfItsOwnAndTakesNothingOfOthers(t *testing.T) {
	c := newTracking(t)
	_, _ = c.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "10.7.0.1", Labels: map[string]string{"for": "me"}}}})
	for minute, file := range []string{"10.0.0.1,acme 10.7.0.1,list", "10.0.0.0/16,acme", "10.0.0.0/16,acme 10.0.0.0/24,globex"} {
		c.load(c.read(file, minute))
	}
	if got := c.load(c.read("10.9.0.1,other", 9)); got != "10.7.0.1,me 10.9.0.1,other" {
		t.Error("got", got)
	}
}
