package core

import (
	"fmt"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Builds of different releases share a cluster by following the rules of one cluster version. The catalog's leader logs a later one
// once every server's build has it. Every packet carries the latest that its sender knows of, and that is stored before anything
// else in the packet. So a build that is too old meets the version, on its disk or on the wire, before any entry that needs it.

// CheckVersion refuses what a cluster stored at a version that is later than a build's latest.
func CheckVersion(what string, version, latest int) error {
	if version > latest {
		return fmt.Errorf("%s is at cluster version %d, and this release follows versions up to %d: use the release that the cluster was upgraded to, or a later one", what, version, latest)
	}
	return nil
}

const tooEarlyAdvice = "runs a release, or is in a cluster, from before 0.5.0, so a rolling upgrade is refused. " +
	"Upgrade every server to 0.5.0 first. Or stop them all, and then start the new release on all of them."

// follows returns a version that the sender's build is known to follow.
func (p *Packet) follows() int {
	if p.Report != nil {
		return p.Report.LatestVersion
	}
	return max(p.Version, p.LatestVersion)
}

// tooEarly reports whether a packet shows that this build cannot work beside its sender, or join the sender's cluster.
func (n *Node) tooEarly(p *Packet) bool {
	joining := n.Genesis() == nil && p.Cluster != 0
	return p.Report != nil && (p.follows() < n.cfg.OldestVersion || joining && p.Version < n.cfg.OldestVersion)
}

// Version returns the latest cluster version that is known to have been logged. Its rules may be used from now on.
func (n *Node) Version() int { return n.version }

// TooOld says why this build cannot go on, or returns nil. Flush then fails, so nothing is done in ignorance.
func (n *Node) TooOld() error {
	return CheckVersion("this server's cluster", n.version, n.cfg.LatestVersion)
}

// learnVersion reports whether this build can follow it.
func (n *Node) learnVersion(version int) bool {
	if version > n.version {
		n.version, n.unsaved = version, true
		n.save()
		n.cfg.Log.Info("the cluster has a new version", "cluster_version", version)
	}
	return n.version <= n.cfg.LatestVersion
}

// sharedVersion returns the latest version that all these servers have said that their builds can follow.
func (n *Node) sharedVersion(servers *roster.Roster) int {
	version := n.cfg.LatestVersion
	for _, s := range servers.Servers {
		if id := roster.IDOf(s.Name); id != n.id {
			p := n.peer(id)
			if p == nil || p.report == nil {
				return roster.FirstVersion
			}
			version = min(version, p.report.LatestVersion)
		}
	}
	return version
}

// raiseVersion waits for every server, even one that is down or leaving, to be at work on a later build.
func (n *Node) raiseVersion() {
	if n.cfg.LatestVersion <= n.version {
		return
	}
	for _, s := range n.Roster().Servers {
		if id := roster.IDOf(s.Name); id != n.id {
			if r := n.groupReport(id, roster.Catalog); r == nil || !r.Whole || n.peer(id).report.Busy {
				return
			}
		}
	}
	if version := n.sharedVersion(n.Roster()); version > n.version {
		// Only the catalog's leader succeeds, and it tries again at each tick.
		_, _ = n.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return r.WithVersion(version), nil })
	}
}
