package replica

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
)

// AddServer adds a server to the cluster, or changes one's address. It may be started before or after,
// with an empty directory and any running server among its Peers. Groups then move to it by themselves.
// Like the other changes, it must be called on the catalog's leader, and may be repeated after an error.
func (n *Node) AddServer(ctx context.Context, name, address string) error {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%q is not an address like https://host:port", address)
	}
	return n.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return r.Add(name, address) })
}

// RemoveServer moves every group off a server, which may be dead. It leaves Status.Servers when that is done.
func (n *Node) RemoveServer(ctx context.Context, name string) error {
	return n.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return r.Remove(name) })
}

// SetReplicas sets how many servers hold each shard. Zero means all.
func (n *Node) SetReplicas(ctx context.Context, replicas int) error {
	return n.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return r.WithReplicas(replicas) })
}

// SetShards adds shards until there are so many.
func (n *Node) SetShards(ctx context.Context, shards int) error {
	if err := CheckShards(shards); err != nil {
		return err
	}
	return n.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return n.core.SetShards(r, shards) })
}

// AcceptLoss lets shards that have lost saved data go on, from the best copy that is left or else empty.
func (n *Node) AcceptLoss(ctx context.Context, shards []GroupID, at route.Time) error {
	return n.changeRoster(ctx, func(r *roster.Roster) (*roster.Roster, error) { return n.core.AcceptLoss(r, shards, at) })
}

// changeRoster succeeds only once its own entry has committed.
func (n *Node) changeRoster(ctx context.Context, change func(*roster.Roster) (*roster.Roster, error)) error {
	var proposal store.Position
	var refusal error
	err := n.await(ctx, func(c *core.Node) bool {
		if refusal = ctx.Err(); refusal == nil {
			proposal, refusal = c.ChangeRoster(change)
		}
		return !errors.Is(refusal, core.ErrChanging)
	})
	if err = errors.Join(err, refusal); err != nil {
		return err
	}
	var committed bool
	err = n.await(ctx, func(c *core.Node) (settled bool) {
		settled, committed = c.Settled(proposal)
		return settled || c.Term(Catalog) != proposal.Term
	})
	if err == nil && !committed {
		return ErrUnknown
	}
	return err
}

// UnknownPeers names those of the Peers that are not known as members, past or present.
func (n *Node) UnknownPeers() (names []string) {
	n.inspect(func(c *core.Node) { names = c.UnknownPeers() })
	return names
}

// Respell says what one of the UnknownPeers calls itself.
func (n *Node) Respell(given, name string) { n.with(func(c *core.Node) { c.Respell(given, name) }) }
