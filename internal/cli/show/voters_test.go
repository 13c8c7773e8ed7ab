package show

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestStatusGivesTheVotersThatShardsHave(t *testing.T) {
	for want, c := range map[string]struct {
		replicas uint32
		voters   []int
	}{
		"2, each on every server":                        {0, []int{3, 3}},
		"2, each on 2 servers;":                          {0, []int{2, 2}},
		"2, each on 3 servers;":                          {5, []int{3, 3}},
		"3: 1 on 2 servers and 2 on 3 servers;":          {3, []int{3, 2, 3}},
		"1, on servers that this one has yet to hear of": {3, []int{0}},
	} {
		s := &api.GetStatusResponse{Replicas: c.replicas, Servers: make([]*api.Server, 3)}
		for _, n := range c.voters {
			s.Shards = append(s.Shards, &api.Shard{Replicas: make([]string, n)})
		}
		if got := voters(s); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
