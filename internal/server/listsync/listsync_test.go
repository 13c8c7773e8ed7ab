package listsync

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// cluster notes the changes that it is asked for.
type cluster struct {
	Cluster
	catalog *catalog.State
	down    bool
	asked   string
	restore uint64
	// log has the entries that it committed.
	log []*catalog.Entry
	// held is the last entry that was refused while it was down.
	held *catalog.Entry
	// meanwhile, if set, runs once just before a list's entry commits.
	meanwhile func()
}

func (c *cluster) UpdateExclusions(ctx context.Context, req *api.UpdateExclusionsRequest) (*api.Ack, error) {
	change := &catalog.RuleChange{Exclude: prefixes(req.GetAdd()), Allow: prefixes(req.GetRemove())}
	return c.take(ctx, &catalog.Entry{Rules: change}, fmt.Sprintf("+%v -%v", req.GetAdd(), req.GetRemove()))
}

func prefixes(texts []string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

func (c *cluster) take(ctx context.Context, e *catalog.Entry, note string) (*api.Ack, error) {
	if c.down {
		e.Guard, c.held = Guard(ctx), e
		return nil, errors.New("no quorum")
	}
	if f := c.meanwhile; f != nil {
		c.meanwhile = nil
		f()
	}
	if _, err := c.Commit(ctx, e); err != nil {
		return nil, err
	}
	c.asked += note
	return &api.Ack{}, nil
}

// spelling is a cluster that notes destinations as it does exclusions.
type spelling struct{ *cluster }

func (c spelling) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	if len(req.GetAdd()) == 0 {
		return c.take(ctx, &catalog.Entry{}, fmt.Sprint(req.GetRemove()))
	}
	return c.take(ctx, &catalog.Entry{}, fmt.Sprintf("+%v -", Addresses(req.GetAdd())))
}

func (c *cluster) UpdateDestinations(_ context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	c.asked += fmt.Sprintf("%v +%d -%d; ", req.GetVantagePoints(), len(req.GetAdd()), len(req.GetRemove()))
	return &api.Ack{}, nil
}

func write(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyWhatLeftTheFileIsRemoved(t *testing.T) {
	dir, state := t.TempDir(), catalog.New()
	files := Files{Exclusions: filepath.Join(dir, "exclusions.txt")}
	for _, step := range []struct {
		story, text, want     string
		down, damaged, unsure bool
	}{
		{story: "first", text: "10.1.0.0/16\n10.2.0.0/16", want: "+[10.1.0.0/16 10.2.0.0/16] -[]"},
		{story: "only a comment is new", text: "# ours\n10.1.0.0/16\n10.2.0.0/16"},
		{story: "the cluster is down", text: "10.2.0.0/16", down: true},
		{story: "the removal is still owed", text: "10.2.0.0/16", want: "+[10.2.0.0/16] -[10.1.0.0/16]"},
		{story: "the memory is damaged", text: "10.3.0.0/16", damaged: true, unsure: true, want: "+[10.3.0.0/16] -[]"},
		{story: "it is mended", text: "10.2.0.0/16", want: "+[10.2.0.0/16] -[10.3.0.0/16]"},
	} {
		if write(t, files.Exclusions, step.text); step.damaged {
			write(t, filepath.Join(dir, "lists", "exclusions.1"), "torn")
		}
		lists, err := files.Read()
		if err != nil {
			t.Fatal(err)
		}
		to := &cluster{catalog: state, down: step.down}
		if _, err := lists[0].Send(t.Context(), to, dir); to.asked != step.want || (err != nil) != (step.down || step.unsure) || errors.Is(err, ErrUnsure) != step.unsure {
			t.Errorf("%s: asked for %q, want %q; error %v", step.story, to.asked, step.want, err)
		}
	}
}

func TestALongListGoesInParts(t *testing.T) {
	to := &cluster{}
	req := &api.UpdateDestinationsRequest{VantagePoints: []string{"ams"}, Add: make([]*api.Destination, 20_001), Remove: make([]string, 3)}
	if _, err := SendDestinations(t.Context(), to, req); err != nil || to.asked != "[ams] +20000 -0; [ams] +1 -0; [ams] +0 -3; " {
		t.Errorf("asked for %q; error %v", to.asked, err)
	}
}
