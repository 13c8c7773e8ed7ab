package netns

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"

	"changewatch.dev/changewatch/internal/prober/packet"
)

// The network. A provider runs OSPF, with two equal ways from its edge to its border.
// It reaches the content network by a peering, and otherwise through transit.
//
//	vp-icmp ┐     ┌ north ┐        ┌─── peering ───┐
//	vp-udp ─┼ edge┤       ├ border ┤               ├ content ─ far
//	vp-tcp ─┘     └ south ┘        └─── transit ───┘
//	                  └ near               └ other
type node struct {
	name string
	// as is zero for a host.
	as int
	// block numbers the destinations of a host that has them.
	block int
}

const providerAS = 65001

var (
	nodes = []node{
		{name: "edge", as: providerAS}, {name: "north", as: providerAS}, {name: "south", as: providerAS}, {name: "border", as: providerAS},
		{name: "transit", as: 65002}, {name: "content", as: 65003},
		{name: "near", block: 1}, {name: "other", block: 2}, {name: "far", block: 3},
		{name: "vp-icmp"}, {name: "vp-udp"}, {name: "vp-tcp"},
	}
	// A link's first end is a router, and has its address 1. Each interface is named after the other end.
	links = [][2]string{
		{"edge", "north"}, {"edge", "south"}, {"north", "border"}, {"south", "border"},
		{"border", "content"}, {"border", "transit"}, {"transit", "content"},
		{"south", "near"}, {"transit", "other"}, {"content", "far"},
		{"edge", "vp-icmp"}, {"edge", "vp-udp"}, {"edge", "vp-tcp"},
	}
	protocols = []packet.Protocol{packet.ICMP, packet.UDP, packet.TCP}
	// tools are the programs that the lab runs.
	tools = []string{"ip", "ethtool", "bird", "birdc", "scamper", "tcpdump"}
)

// blockSize is how many destinations of each IP version a host has.
const blockSize = 24

// Addresses come from the ranges for benchmarks and documentation, and are not private, so all vantage points share them.
func linkAddrs(link, end int) [2]netip.Prefix {
	return [2]netip.Prefix{
		netip.MustParsePrefix(fmt.Sprintf("198.18.%d.%d/24", link+1, end+1)),
		netip.MustParsePrefix(fmt.Sprintf("2001:db8:0:%d::%d/64", link+1, end+1)),
	}
}

func (n node) prefixes() [2]netip.Prefix {
	return [2]netip.Prefix{
		netip.MustParsePrefix(fmt.Sprintf("198.19.%d.0/24", n.block)),
		netip.MustParsePrefix(fmt.Sprintf("2001:db8:%d::/48", n.block)),
	}
}

func (n node) destinations() (all []netip.Addr) {
	for _, prefix := range n.prefixes() {
		for a, i := prefix.Addr().Next(), 0; i < blockSize && n.block > 0; a, i = a.Next(), i+1 {
			all = append(all, a)
		}
	}
	return all
}

// end is one router's or host's side of a link.
type end struct {
	peer          node
	local, remote [2]netip.Prefix
}

func nodeNamed(name string) node {
	for _, n := range nodes {
		if n.name == name {
			return n
		}
	}
	panic("no node " + name)
}

func (n node) ends() (all []end) {
	for i, link := range links {
		for side, name := range link {
			if name == n.name {
				all = append(all, end{nodeNamed(link[1-side]), linkAddrs(i, side), linkAddrs(i, 1-side)})
			}
		}
	}
	return all
}

// VP is a vantage point of the lab.
type VP struct {
	*Host
	Name     string
	Protocol packet.Protocol
	V4, V6   netip.Addr
}

// Network is the routers and hosts, without Changewatch.
type Network struct {
	VPs   []VP
	Dests []netip.Addr
	hosts map[string]*Host
	stop  context.CancelFunc
}

// Missing says why the lab cannot run here, or returns nil.
func Missing() error {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("%s is not on the PATH; as root, run: apt-get install iproute2 ethtool bird2 scamper tcpdump", tool)
		}
	}
	h, err := NewHost("trial", "")
	if err != nil {
		return err
	}
	defer h.Close()
	if err := h.Sysctl("ipv6/fib_multipath_hash_fields=0x37"); err != nil {
		return fmt.Errorf("cannot set up a router, which needs Linux 5.14 with IPv6: %w", err)
	}
	return nil
}

// Build starts the network, with its files in dir. Routing takes some seconds more to converge.
func Build(ctx context.Context, dir string) (*Network, error) {
	ctx, stop := context.WithCancel(ctx)
	n := &Network{hosts: map[string]*Host{}, stop: stop}
	if err := n.build(ctx, dir); err != nil {
		n.Close()
		return nil, err
	}
	for _, p := range protocols {
		vp := nodeNamed("vp-" + p.String())
		addrs := vp.ends()[0].local
		n.VPs = append(n.VPs, VP{n.hosts[vp.name], vp.name, p, addrs[0].Addr(), addrs[1].Addr()})
	}
	return n, nil
}

func (n *Network) build(ctx context.Context, dir string) error {
	for _, node := range nodes {
		h, err := NewHost(node.name, dir)
		if err != nil {
			return err
		}
		n.hosts[node.name], n.Dests = h, append(n.Dests, node.destinations()...)
		// As most routers do, these answer from the interface that a probe came in by. They ration no replies.
		if err := h.Sysctl("ipv4/ip_forward=1", "ipv6/conf/all/forwarding=1", "ipv6/conf/default/accept_dad=0",
			"ipv4/conf/all/rp_filter=0", "ipv4/conf/default/rp_filter=0", "ipv4/icmp_errors_use_inbound_ifaddr=1",
			"ipv4/icmp_ratemask=0", "ipv6/icmp/ratemask=\n", "ipv6/auto_flowlabels=0",
			// They balance by addresses, protocol and ports, but not by flow label: scamper numbers its TCP probes with that.
			"ipv4/fib_multipath_hash_policy=3", "ipv4/fib_multipath_hash_fields=0x37",
			"ipv6/fib_multipath_hash_policy=3", "ipv6/fib_multipath_hash_fields=0x37"); err != nil {
			return err
		}
	}
	for _, link := range links {
		if err := connect(ctx, n.hosts[link[0]], n.hosts[link[1]]); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := node.configure(ctx, n.hosts[node.name]); err != nil {
			return err
		}
	}
	// A veth never fills in an offloaded checksum, and scamper knows its IPv6 UDP probes by that.
	_, err := n.hosts["vp-udp"].Run(ctx, "", "ethtool", "--offload", "to-edge", "tx", "off")
	return err
}

func connect(ctx context.Context, a, b *Host) error {
	return a.IP(ctx, fmt.Sprintf("link add name to-%s type veth peer name to-%s netns %s", b.name, a.name, b.path))
}

func (n node) configure(ctx context.Context, h *Host) error {
	commands := []string{"link set lo up"}
	for _, e := range n.ends() {
		commands = append(commands, "link set to-"+e.peer.name+" up")
		for i, local := range e.local {
			commands = append(commands, fmt.Sprintf("address add %s dev to-%s", local, e.peer.name))
			if n.as == 0 {
				commands = append(commands, fmt.Sprintf("route add default via %s", e.remote[i].Addr()))
			}
		}
	}
	for _, a := range n.destinations() {
		commands = append(commands, fmt.Sprintf("address add %s dev lo", a))
	}
	if err := h.IP(ctx, commands...); err != nil || n.as == 0 {
		return err
	}
	return errors.Join(os.WriteFile(h.file("bird.conf"), []byte(n.birdConfig()), 0o600),
		h.Start(ctx, "bird", "bird", "-f", "-c", h.file("bird.conf"), "-s", h.file("bird.ctl")))
}

func (n node) birdConfig() string {
	var b strings.Builder
	fmt.Fprintf(&b, "log stderr all;\nrouter id %s;\nprotocol device {}\n", n.ends()[0].local[0].Addr())
	for i, family := range []string{"ipv4", "ipv6"} {
		fmt.Fprintf(&b, "protocol direct { %s; }\nprotocol static {\n  %[1]s;\n", family)
		for _, e := range n.ends() {
			if e.peer.block > 0 {
				fmt.Fprintf(&b, "  route %s via %s;\n", e.peer.prefixes()[i], e.remote[i].Addr())
			}
		}
		fmt.Fprintf(&b, "}\nprotocol kernel { %s { export where source != RTS_DEVICE; }; }\n", family)
		if n.as == providerAS {
			fmt.Fprintf(&b, "protocol ospf v%d {\n  tick 1; ecmp yes;\n  %s { export all; };\n  area 0 {\n", i+2, family)
			for _, e := range n.ends() {
				if e.peer.as == providerAS {
					fmt.Fprintf(&b, "    interface \"to-%s\" { type ptp; hello 1; dead 20; retransmit 2; };\n", e.peer.name)
				}
			}
			b.WriteString("  };\n}\n")
		}
		for _, e := range n.ends() {
			if e.peer.as != 0 && e.peer.as != n.as {
				fmt.Fprintf(&b, "protocol bgp %s_%s {\n  local %s as %d;\n  neighbor %s as %d;\n  connect delay time 1; connect retry time 1;\n  %[2]s { import all; export all; };\n}\n",
					e.peer.name, family, e.local[i].Addr(), n.as, e.remote[i].Addr(), e.peer.as)
			}
		}
	}
	return b.String()
}

// LinkDown fails the link from north to border, which leaves OSPF one way across the provider.
func (n *Network) LinkDown(ctx context.Context) error {
	return n.hosts["north"].IP(ctx, "link set to-border down")
}

// WithdrawPeering ends the BGP sessions between the provider and the content network. Their link stays up.
func (n *Network) WithdrawPeering(ctx context.Context) error {
	border := n.hosts["border"]
	_, err := border.Run(ctx, "", "birdc", "-s", border.file("bird.ctl"), "disable", `"content_*"`)
	return err
}

// Close stops the routers.
func (n *Network) Close() {
	n.stop()
	for _, h := range n.hosts {
		h.Close()
	}
}
