package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// FaultKind is what happens to a machine.
type FaultKind string

// The kinds of fault.
const (
	Kill       FaultKind = "kill"
	Pause      FaultKind = "pause"
	Partition  FaultKind = "partition"
	OneWay     FaultKind = "one_way"
	CutLink    FaultKind = "cut_link"
	Wipe       FaultKind = "wipe"
	Rollback   FaultKind = "rollback"
	FullDisk   FaultKind = "full_disk"
	ClockJump  FaultKind = "clock_jump"
	Duplicate  FaultKind = "duplicate"
	SlowLink   FaultKind = "slow_link"
	BulkImport FaultKind = "bulk_import"
)

// Fault is one machine fault.
type Fault struct {
	At     time.Duration
	Kind   FaultKind
	Target Target
	// For is Never if the fault does not end.
	For time.Duration
	// By is the step of a ClockJump.
	By time.Duration
}

// TargetKind is the way in which a fault names its machines.
type TargetKind string

// The kinds of target.
const (
	Leader        TargetKind = "leader"
	Server        TargetKind = "server"
	AllServers    TargetKind = "all_servers"
	Minority      TargetKind = "minority"
	Majority      TargetKind = "majority"
	BusiestProber TargetKind = "prober:busiest"
	Prober        TargetKind = "prober"
	Probers       TargetKind = "probers"
)

// Target is the machines that a fault hits.
type Target struct {
	Kind TargetKind
	// N numbers a Server or a Prober, from 0.
	N int
	// Share is the share of Probers.
	Share float64
}

// HitsProbers reports whether the target is probers rather than servers.
func (t Target) HitsProbers() bool {
	return t.Kind == BusiestProber || t.Kind == Prober || t.Kind == Probers
}

func (t Target) String() string {
	switch t.Kind {
	case Server, Prober:
		return fmt.Sprintf("%s:%d", t.Kind, t.N)
	case Probers:
		return fmt.Sprintf("%s:%g", t.Kind, t.Share)
	default:
		return string(t.Kind)
	}
}

func parseTarget(s string) (Target, error) {
	name, arg, _ := strings.Cut(s, ":")
	switch kind := TargetKind(name); {
	case s == string(Leader), s == string(AllServers), s == string(Minority), s == string(Majority), s == string(BusiestProber):
		return Target{Kind: TargetKind(s)}, nil
	case kind == Server, kind == Prober:
		if n, err := strconv.Atoi(arg); err == nil && n >= 0 {
			return Target{Kind: kind, N: n}, nil
		}
	case kind == Probers:
		if share, err := strconv.ParseFloat(arg, 64); err == nil && share > 0 && share <= 1 {
			return Target{Kind: kind, Share: share}, nil
		}
	}
	return Target{}, fmt.Errorf("%q is not leader, server:N, all_servers, minority, majority, "+
		"prober:busiest, prober:N or probers:SHARE (above 0, at most 1)", s)
}
