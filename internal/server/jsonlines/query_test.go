package jsonlines

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

const fullQuery = "event_id=12&routes=true&states=PATH_STATE_CHANGED&states=PATH_STATE_PENDING&filter.asn=64500&filter.labels.customer=a%26b&filter.labels.x.y=z" +
	"&at=1970-01-01T00:00:05Z&page_token="

var badQueries = map[string]string{
	"event=12":              `ListPathsRequest has no field "event"`,
	"filter.as=1":           `PathFilter has no field "as"`,
	"event_id=twelve":       `"event_id=twelve" is not understood: it cannot have that value`,
	"routes=yes":            "it cannot have that value",
	"states=changed":        "it cannot have that value",
	"filter=acme":           "it cannot have that value",
	"filter.labels=acme":    "as in filter.labels.customer=acme",
	"event_id.x=1":          "no other value has parts",
	"event_id=1&event_id=2": "it is given twice",
	"filter.prefix=":        "give it a value, or leave it out",
	"filter.labels.a=":      "give it a value, or leave it out",
	"round=%zz":             "invalid URL escape",
}

func TestAQueryNamesTheRequestsFieldsOrIsRefusedWithItsCause(t *testing.T) {
	got, want := &api.ListPathsRequest{}, &api.ListPathsRequest{
		EventId: 12, Routes: true, States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_PENDING}, At: &timestamppb.Timestamp{Seconds: 5},
		Filter: &api.PathFilter{Asn: 64500, Labels: map[string]string{"customer": "a&b", "x.y": "z"}},
	}
	data, err := requestOf(streams["/paths"].request, fullQuery)
	if err != nil || protojson.Unmarshal(data, got) != nil || !proto.Equal(got, want) {
		t.Errorf("got %s, %v", data, err)
	}
	for query, cause := range badQueries {
		if _, err := requestOf(streams["/paths"].request, query); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", query, err, cause)
		}
	}
}

func FuzzQuery(f *testing.F) {
	f.Add(fullQuery)
	for query := range badQueries {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, query string) {
		for path, s := range streams {
			if data, err := requestOf(s.request, query); err == nil && protojson.Unmarshal(data, s.request.New().Interface()) != nil {
				t.Errorf("%s takes it for %s, which is no request", path, data)
			}
		}
	})
}
