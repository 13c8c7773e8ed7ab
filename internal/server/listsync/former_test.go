package listsync

import (
	"crypto/sha256"
	"errors"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

func TestAnUpgradeSendsAListOnlyIfItsFileHasChanged(t *testing.T) {
	type labels = map[string]string
	for _, c := range []struct {
		file string
		// sent are the labels that release 0.1.0 gave the two destinations.
		sent    [2]labels
		changed bool
	}{
		{"address,weight\n192.0.2.1,1\n192.0.2.2,2.50\n", [2]labels{nil, {"weight": "2.5"}}, false},
		{"address,customer,weight\n192.0.2.1,acme,\n192.0.2.2,,3\n", [2]labels{{"customer": "acme"}, {"weight": "3"}}, false},
		{"# address,customer,weight\n192.0.2.1,acme,1.0\n192.0.2.2,,\n", [2]labels{{"column_2": "acme", "column_3": "1.0"}, nil}, false},
		{"address,weight\n192.0.2.1,1\n192.0.2.2,3\n", [2]labels{nil, {"weight": "2"}}, true},
	} {
		dir, to := t.TempDir(), &cluster{catalog: catalog.New()}
		files := Files{Destinations: filepath.Join(dir, "list.csv")}
		write(t, files.Destinations, c.file)
		add := []*api.Destination{{Address: "192.0.2.1", Labels: c.sent[0]}, {Address: "192.0.2.2", Labels: c.sent[1]}}
		request, errRequest := proto.MarshalOptions{Deterministic: true}.Marshal(&api.UpdateDestinationsRequest{Add: add})
		memory, errMemory := codec.Marshal(seen{Digest: sha256.Sum256(request), Members: Addresses(add)})
		if err := errors.Join(errRequest, errMemory, durable.WriteFile(filepath.Join(dir, "lists", "destinations.1"), memory)); err != nil {
			t.Fatal(err)
		}
		for start, want := range []bool{c.changed, false} {
			read, err := files.Read()
			if err != nil {
				t.Fatal(err)
			}
			if sent, err := read[0].Send(t.Context(), to, dir); sent != want || err != nil {
				t.Errorf("%q, start %d: sent is %v; error %v", c.file, start+1, sent, err)
			}
		}
	}
}

// The catalog is that of a backup by 0.1.0, which had loaded the file before one of its destinations was removed by hand.
func TestABackupOfTheFirstReleaseIsNotSentItsListAgain(t *testing.T) {
	for _, starts := range [][]start{
		{{file: "12", want: "stale"}, {file: "12", reload: true, want: "stale"}, {file: "12", minute: 1, reload: true, want: "+12- "}},
		{{file: "12", want: "stale"}, {file: "3", minute: 1, want: "+3-1 "}},
		{{file: "1", want: "+1- "}},
		{{file: "23", want: "+23- "}},
	} {
		dir, to := t.TempDir(), &cluster{catalog: catalog.New()}
		common, _ := codec.Marshal([]route.Addr{listOf(t, "destinations", "1", 0).rows[0].First()})
		entry, _ := codec.Marshal(map[int]any{1: 1, 7: catalog.Swap{Key: "destinations", New: common}})
		if _, err := to.catalog.Apply(entry, nil); err != nil {
			t.Fatal(err)
		}
		for _, s := range starts {
			if got := s.run(t, "destinations", dir, to); got != s.want {
				t.Errorf("%+v gives %q", s, got)
			}
		}
	}
}
