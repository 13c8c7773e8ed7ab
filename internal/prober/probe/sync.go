package probe

import (
	"net/netip"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Version numbers the sync protocol. A leader refuses a prober that speaks another.
const Version = 1

// SyncEvery is how often a prober calls its leader. It has one call under way at a time.
const SyncEvery = 150 * time.Millisecond

// BeatEvery is how often a shard's probers may call together.
const BeatEvery = 100 * time.Millisecond

// NoticeWithin is how long a prober takes to report that it has ceased to watch.
const NoticeWithin = 5 * time.Second

// UnplannedAfter is how long a planner may leave a prober unserved, before that watches on by itself.
const UnplannedAfter = time.Second

// DefaultBudget is a vantage point's probes a second when neither the catalog nor its prober sets a figure.
const DefaultBudget = 300

// Epoch numbers one grant of a vantage point's lease. Later grants have higher epochs, and zero means none.
type Epoch uint64

// Term is the Raft term of a shard's leader.
type Term uint64

// FirstOrder is the lowest id that the leader of term t gives an order.
func (t Term) FirstOrder() OrderID { return OrderID(t)<<40 + 1 }

// Term is that of the leader which gave the order.
func (id OrderID) Term() Term { return Term(id >> 40) }

// Process identifies one run of a prober.
type Process struct {
	// Nonce is random, and new at every start.
	Nonce uint64 `cbor:"1,keyasint"`
	// Seat names an exclusive lock that the process holds for life: the host, its boot, and the device and
	// inode of the locked file. Holding the same seat proves that an earlier process is dead, which nothing
	// read from a disk can, since disks get copied. It is empty if there is no such lock.
	Seat string `cbor:"2,keyasint,omitempty"`
}

// BatchID names a batch for life. Seq counts from 1 in each epoch.
type BatchID struct {
	Epoch Epoch  `cbor:"1,keyasint"`
	Seq   uint64 `cbor:"2,keyasint"`
}

// Batch is the unit in which results are spooled, stored and acknowledged. It never changes once it has been sent.
type Batch struct {
	Epoch   Epoch    `cbor:"1,keyasint"`
	Seq     uint64   `cbor:"2,keyasint"`
	Results []Result `cbor:"3,keyasint,omitempty"`
}

// ID returns the batch's name.
func (b Batch) ID() BatchID { return BatchID{b.Epoch, b.Seq} }

// SyncRequest is the one call that a prober makes. lease.Holder fills in the fields from Version to Now.
type SyncRequest struct {
	Version int      `cbor:"1,keyasint"`
	VP      route.VP `cbor:"2,keyasint"`
	Process Process  `cbor:"3,keyasint"`
	// Call counts this process's requests.
	Call uint64 `cbor:"4,keyasint"`
	// Epoch, Term and PolicyVersion are the latest that the prober has seen.
	Epoch         Epoch  `cbor:"5,keyasint,omitempty"`
	Term          Term   `cbor:"6,keyasint,omitempty"`
	PolicyVersion uint64 `cbor:"7,keyasint,omitempty"`
	// Limit is the most probes a second that the prober's own configuration allows, or zero if it sets none.
	Limit int `cbor:"8,keyasint,omitempty"`
	// Now is when the request was made, or zero before the prober knows the cluster's time.
	Now route.Time `cbor:"9,keyasint,omitempty"`

	// Batches are the oldest unacknowledged batches, in order and with none skipped. More says that others wait.
	Batches []Batch `cbor:"10,keyasint,omitempty"`
	More    bool    `cbor:"11,keyasint,omitempty"`
	Backlog Backlog `cbor:"12,keyasint"`
	// InHand answers SyncReply.WantInHand.
	InHand *InHand `cbor:"13,keyasint,omitempty"`
	// Problem says why the prober cannot take orders, such as a full spool. It is empty if it can.
	Problem string `cbor:"14,keyasint,omitempty"`
	// Sent counts the packets that this process has sent.
	Sent Spending `cbor:"15,keyasint,omitempty"`
	// Warning says what is wrong with a prober that still takes orders.
	Warning string `cbor:"16,keyasint,omitempty"`
	// Blind says that its probes do not leave, or draw no reply at all.
	Blind bool `cbor:"17,keyasint,omitempty"`
	// CutOff says that none gets beyond the first few routers, and Idle that this process has sent none along a path, or none for NoticeWithin.
	CutOff bool `cbor:"18,keyasint,omitempty"`
	Idle   bool `cbor:"19,keyasint,omitempty"`
	// Remembers says that the prober has exclusions to tell of, and Remembered answers SyncReply.WantRemembered.
	Remembers  bool        `cbor:"40,keyasint,omitempty"`
	Remembered *Remembered `cbor:"41,keyasint,omitempty"`
	About      About       `cbor:"42,keyasint,omitzero"`
	// Brief says that the prober understands SyncReply.Amended and PolicyOutdated, as all do from release 0.4.0 on. No other is served.
	Brief bool `cbor:"43,keyasint,omitempty"`
	// Lapsed says that no lease is running, as far as the prober has heard.
	Lapsed bool `cbor:"44,keyasint,omitempty"`
	// Severed is the IP version over which the site is cut off, while the other works.
	Severed IPVersions `cbor:"45,keyasint,omitempty"`
	// Unreached are the servers that have given it no answer for longer than an election takes. If one leads, the call is passed on.
	Unreached []string `cbor:"46,keyasint,omitempty"`
	// WantServers asks for SyncReply.Servers.
	WantServers bool `cbor:"47,keyasint,omitempty"`
	// Idled is when it last became Idle, if that was lately and it has sent again. No call may have got through in between.
	Idled route.Time `cbor:"52,keyasint,omitempty"`
	// Quiet is how long it has sent none, if that is over a second and it is not yet Idle. No later call may get through to say that it is.
	Quiet time.Duration `cbor:"53,keyasint,omitempty"`
	// Inherited lists the destinations of the traces, queued or under way, that leaders before Term ordered.
	Inherited []route.Addr `cbor:"57,keyasint,omitempty"`
	// Withheld is how many of its probes a second it cannot send just now, because earlier ones wait in its host.
	Withheld int `cbor:"70,keyasint,omitempty"`
	// Unanswered lists the orders for requests that are queued or under way.
	Unanswered []OrderID `cbor:"71,keyasint,omitempty"`
}

// About is what a prober says of itself, for operators to read.
type About struct {
	Release string     `cbor:"1,keyasint,omitempty"`
	V4      route.Addr `cbor:"2,keyasint"`
	V6      route.Addr `cbor:"3,keyasint"`
	// Packets names its own protocol and port. A prober of release 0.4.0 does not.
	Packets string `cbor:"4,keyasint,omitempty"`
	// Sharers is how many probers of its host divide a budget, or zero if it has its own.
	Sharers int `cbor:"5,keyasint,omitempty"`
}

// Measuring reports whether the prober would notice a change. If not, its call is no sign that its routes are current.
func (r *SyncRequest) Measuring() bool { return r.Problem == "" && !r.Blind }

// InHand lists the destinations of the orders that are queued or under way, or whose results are in no batch yet.
type InHand struct {
	Dests []route.Addr `cbor:"1,keyasint,omitempty"`
	// Requested also has those that ended within RequestWait, since the log does not say which request a trace was for.
	Requested []Requested `cbor:"2,keyasint,omitempty"`
}

// RequestWait is how long a caller waits for a trace.
const RequestWait = 20 * time.Second

// Requested is what has become of an order that AnswersRequest.
type Requested struct {
	Order OrderID    `cbor:"1,keyasint"`
	Dest  route.Addr `cbor:"2,keyasint"`
	// Ended and Unsent are its result's, once it has one.
	Ended  route.Time `cbor:"3,keyasint,omitempty"`
	Unsent bool       `cbor:"4,keyasint,omitempty"`
}

// SyncReply is sent only after a majority has synced the request's effects.
type SyncReply struct {
	// Nonce and Call repeat the request's.
	Nonce uint64 `cbor:"1,keyasint"`
	Call  uint64 `cbor:"2,keyasint"`
	Term  Term   `cbor:"3,keyasint"`
	// Now anchors the prober's clock. It was read after the request came, and before the reply left.
	Now route.Time `cbor:"4,keyasint"`
	// Epoch grants or renews the lease. It is zero if another process holds it.
	Epoch Epoch `cbor:"5,keyasint,omitempty"`
	// Acked lists the batches that are now saved, whoever holds the lease.
	Acked []BatchID `cbor:"6,keyasint,omitempty"`
	// Policy is set if it is newer than the prober's.
	Policy *Policy `cbor:"7,keyasint,omitempty"`
	// WantInHand asks for SyncRequest.InHand, at once: a new leader plans nothing until it has it.
	WantInHand bool    `cbor:"8,keyasint,omitempty"`
	Orders     []Order `cbor:"9,keyasint,omitempty"`
	// Unplanned says that the planner has not served this prober lately, so a lack of orders is no wish for rest.
	Unplanned bool `cbor:"10,keyasint,omitempty"`
	// List changes whenever a destination may have been removed, or given other packets. It is zero if the leader does not say.
	List uint64 `cbor:"11,keyasint,omitempty"`
	// Unwatched has the IP versions over which the vantage point has no path to probe.
	Unwatched IPVersions `cbor:"12,keyasint,omitempty"`
	// Amended is a newer policy without its exclusions, which are as the prober has them.
	Amended *Policy `cbor:"14,keyasint,omitempty"`
	// PolicyOutdated stops the prober until it has fetched the policy, which is too long to come at once.
	PolicyOutdated bool `cbor:"13,keyasint,omitempty"`
	// WantRemembered asks for a page of what the prober remembers. Such a reply says nothing else.
	WantRemembered int `cbor:"40,keyasint,omitempty"`
	// RelayedTo names the leader, if another server passed the call on.
	RelayedTo string `cbor:"41,keyasint,omitempty"`
	// Servers names the cluster's members.
	Servers []string `cbor:"42,keyasint,omitempty"`
	// Line offers to take further calls on one long request.
	Line bool `cbor:"43,keyasint,omitempty"`
	// Dense comes with Line from a server that reads more of a call packed than release 0.5.0 does.
	Dense bool `cbor:"44,keyasint,omitempty"`
	// Beat is how much later the request could have left, up to BeatEvery, to come with those of the shard's other probers. Release 0.5.0 does not say.
	Beat time.Duration `cbor:"45,keyasint,omitempty"`
}

// IPVersions is a set of IP versions.
type IPVersions uint8

// The sets of one.
const (
	IPv4 IPVersions = 1 << iota
	IPv6
)

// Policy is what operators have decided for a vantage point.
type Policy struct {
	Version uint64 `cbor:"1,keyasint"`
	// Budget is in probes a second. Zero leaves it to the prober.
	Budget int  `cbor:"2,keyasint,omitempty"`
	Paused bool `cbor:"3,keyasint,omitempty"`
	// Excluded lists the destinations that must get no packet, whatever the orders say.
	Excluded []netip.Prefix `cbor:"4,keyasint,omitempty"`
	// ExcludedAt is when that list last changed, or zero if it has not since format 2.
	ExcludedAt route.Time `cbor:"40,keyasint,omitempty"`
	// Restraints are only for the prober to remember.
	Restraints Restraints `cbor:"41,keyasint,omitzero"`
}

// Allowance is the budget in force at a prober whose own configuration allows limit, or sets none if that is zero.
func (p Policy) Allowance(limit int) int {
	switch {
	case p.Budget > 0 && limit > 0:
		return min(p.Budget, limit)
	case p.Budget > 0 || limit > 0:
		return max(p.Budget, limit)
	}
	return DefaultBudget
}

// Spending counts packets by their purpose.
type Spending [Purposes]uint64

// Total counts them all.
func (s Spending) Total() (n uint64) {
	for _, packets := range s {
		n += packets
	}
	return n
}

// ByName returns the counts under the purposes' names.
func (s Spending) ByName() map[string]uint64 {
	named := map[string]uint64{}
	for p, packets := range s {
		named[Purpose(p).String()] = packets
	}
	return named
}
