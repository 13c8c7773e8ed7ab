package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/auth"
)

// table is something that a client can put in, or take out.
type table struct {
	name string
	set  func(ctx context.Context, in bool) error
	has  func(ctx context.Context) (bool, error)
}

func failure[T any](_ T, err error) error { return err }

// unless takes a refusal for the news that there was nothing to do.
func unless(code connect.Code, err error) error {
	if connect.CodeOf(err) == code {
		return nil
	}
	return err
}

func onlyIf[T any](in bool, rows ...T) []T {
	if in {
		return rows
	}
	return nil
}

func tablesOf(c *client.Client) []table {
	minute, tomorrow := durationpb.New(time.Minute), timestamppb.New(time.Now().Add(24*time.Hour))
	return []table{
		{"networks", func(ctx context.Context, in bool) error {
			return failure(c.SetNetworks(ctx, &api.SetNetworksRequest{Networks: onlyIf(in, &api.Network{Asn: 64500, Relation: api.Relation_RELATION_OWN})}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListNetworks(ctx, &api.ListNetworksRequest{})
			return len(res.GetNetworks()) > 0, err
		}},
		{"inventory", func(ctx context.Context, in bool) error {
			return failure(c.SetInventory(ctx, &api.SetInventoryRequest{Interfaces: onlyIf(in, &api.Interface{Address: "192.0.2.1", Router: "r"})}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListInventory(ctx, &api.ListInventoryRequest{})
			return len(res.GetInterfaces()) > 0, err
		}},
		{"watchlist", func(ctx context.Context, in bool) error {
			return failure(c.SetWatchlist(ctx, &api.SetWatchlistRequest{Rows: onlyIf(in, &api.WatchlistRow{Destinations: "customer=acme", Interval: minute})}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListWatchlist(ctx, &api.ListWatchlistRequest{})
			return len(res.GetRows()) > 0, err
		}},
		{"topology", func(ctx context.Context, in bool) error {
			req := &api.SetTopologyRequest{}
			if in {
				req.Topology = &api.Topology{
					Routers: []*api.TopologyRouter{{Id: "a", Addresses: []string{"198.18.0.1"}}, {Id: "b", Addresses: []string{"198.18.0.2"}}},
					Links:   []*api.TopologyLink{{A: &api.TopologyEnd{Router: "a", Metric: 1}, B: &api.TopologyEnd{Router: "b", Metric: 1}}},
				}
			}
			return failure(c.SetTopology(ctx, req))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.GetTopology(ctx, &api.GetTopologyRequest{})
			return len(res.GetTopology().GetRouters()) > 0, err
		}},
		{"windows", func(ctx context.Context, in bool) error {
			if in {
				return failure(c.SetWindow(ctx, &api.SetWindowRequest{Window: &api.Window{Name: "work", Asns: []uint32{64500}, Start: tomorrow}, Length: minute}))
			}
			return unless(connect.CodeNotFound, failure(c.EndWindow(ctx, &api.EndWindowRequest{Name: "work"})))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListWindows(ctx, &api.ListWindowsRequest{})
			return len(res.GetWindows()) > 0, err
		}},
		{"tokens", func(ctx context.Context, in bool) error {
			if in {
				return unless(connect.CodeAlreadyExists, failure(c.CreateToken(ctx, &api.CreateTokenRequest{Name: "alice", Role: api.Role_ROLE_READ})))
			}
			return unless(connect.CodeNotFound, failure(c.RevokeToken(ctx, &api.RevokeRequest{Name: "alice"})))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListCredentials(ctx, &api.ListCredentialsRequest{})
			return slices.ContainsFunc(res.GetTokens(), func(t *api.Token) bool { return t.GetName() == "alice" && t.GetRevokedAt() == nil }), err
		}},
		{"exclusions", func(ctx context.Context, in bool) error {
			return failure(c.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: onlyIf(in, "192.0.2.0/24"), Remove: onlyIf(!in, "192.0.2.0/24")}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListExclusions(ctx, &api.ListExclusionsRequest{})
			return len(res.GetPrefixes()) > 0, err
		}},
		{"destinations", func(ctx context.Context, in bool) error {
			return failure(c.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Add: onlyIf(in, &api.Destination{Address: "203.0.113.1"}), Remove: onlyIf(!in, "203.0.113.1")}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListDestinations(ctx, &api.ListDestinationsRequest{})
			return len(res.GetDestinations()) > 0, err
		}},
		{"synced destinations", func(ctx context.Context, in bool) error {
			routes := append(onlyIf(in, &api.Origin{Prefix: "198.51.100.0/24", Asn: 64501}), &api.Origin{Prefix: "203.0.113.0/24", Asn: 64502})
			return failure(c.SyncDestinations(ctx, &api.SyncDestinationsRequest{Routes: routes, Keep: durationpb.New(0), AllowShrink: true}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListDestinations(ctx, &api.ListDestinationsRequest{})
			return len(res.GetDestinations()) > 1, err
		}},
		{"vantage points", func(ctx context.Context, in bool) error {
			if in {
				return failure(c.SetVantagePoints(ctx, &api.SetVantagePointsRequest{Names: []string{"vp"}}))
			}
			return unless(connect.CodeNotFound, failure(c.RemoveVantagePoints(ctx, &api.RemoveVantagePointsRequest{Names: []string{"vp"}})))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
			return len(res.GetVantagePoints()) > 0, err
		}},
		{"pause", func(ctx context.Context, in bool) error {
			return failure(c.SetPaused(ctx, &api.SetPausedRequest{Paused: in}))
		}, func(ctx context.Context) (bool, error) {
			res, err := c.GetStatus(ctx, &api.GetStatusRequest{})
			return res.GetPaused(), err
		}},
	}
}

// slowlySyncing returns a client of a server whose disk takes a while over each sync, and calls a hook as one begins.
func slowlySyncing(t *testing.T, hook *atomic.Pointer[func()]) (*Server, *client.Client) {
	key, file := auth.NewKey(), filepath.Join(t.TempDir(), "cluster.key")
	if err := os.WriteFile(file, key.PEM(), 0o600); err != nil {
		t.Fatal(err)
	}
	s := leadingAlone(t, func(c *Config) {
		c.KeyFile, c.fs = file, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if began := hook.Load(); began != nil && syncs && strings.HasSuffix(op.Path, ".log") {
				(*began)()
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		}))
	})
	c, err := client.New([]string{s.cfg.Advertise}, client.Options{Token: key.HolderToken(time.Now())})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return s, c
}

// Each story gives up some writes, each while one of its entries is being synced, and then has one acknowledged.
func TestAnAcknowledgedWriteOutlastsThoseThatWereGivenUp(t *testing.T) {
	t.Parallel()
	for seed, named := range tablesOf(nil) {
		t.Run(named.name, func(t *testing.T) {
			t.Parallel()
			var hook atomic.Pointer[func()]
			s, c := slowlySyncing(t, &hook)
			it, draw := tablesOf(c)[seed], rand.New(rand.NewPCG(uint64(seed), 0))
			var want bool
			for range 12 {
				var story []string
				for range 1 + draw.IntN(5)/4 {
					var left atomic.Int64
					in := want == (draw.IntN(8) == 0) // mostly a change, which the last write then undoes
					ctx, giveUp := context.WithCancel(t.Context())
					left.Store(1 + draw.Int64N(5)/2)
					story = append(story, fmt.Sprintf("%v, given up at sync %d", in, left.Load()))
					hook.Store(new(func() {
						if left.Add(-1) == 0 {
							giveUp()
						}
					}))
					_ = it.set(ctx, in) // it may or may not be stored
					giveUp()
				}
				want = want != (draw.IntN(4) == 0)
				err := it.set(t.Context(), want)
				if hook.Store(nil); err != nil {
					t.Fatal(err)
				}
				if err := s.Fence(t.Context()); err != nil {
					t.Fatal(err)
				}
				if got, err := it.has(t.Context()); err != nil || got != want {
					t.Fatalf("after %q, %v was acknowledged, and it has %v: %v", story, want, got, err)
				}
			}
		})
	}
}
