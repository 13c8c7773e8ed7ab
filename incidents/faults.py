"""What can be done to the network, and where its event must then be."""
from abc import ABC, abstractmethod
from dataclasses import dataclass, field

import network
from network import ADDRESS, Key


@dataclass
class Fault(ABC):
    """Takes paths off a router's links towards some of its neighbours."""
    router: str
    towards: list[str]
    at: set[str]  # the event's place must have one of these routers,
    near: set[str] = field(default_factory=set)  # may have these too, and no others,
    origin: int = 0  # or it may be "the routes to this AS"
    cuts_off: bool = False  # the paths have no other way
    window: str = ""  # a port that is under maintenance meanwhile
    protocol: str = "icmp"  # of the probes

    @abstractmethod
    def begin(self) -> None: ...

    @abstractmethod
    def mend(self) -> None: ...

    def ports(self) -> set[tuple[str, str]]:
        """Both ends of each link."""
        return {ends for n in self.towards for ends in ((self.router, n), (n, self.router))}

    def is_planned(self) -> bool:
        return tuple(self.window.split(":to-")) in self.ports()

    def may_be_at_router(self, router: str) -> bool:
        return {(router, n) for n in network.neighbours(router) if n in network.ROUTERS} <= self.ports()

    def moves(self) -> set[Key]:
        def links(vp: str, hops: list[str]) -> set[tuple[str, str]]:
            nodes = [vp, *map(network.owner, hops)]
            return set(zip(nodes, nodes[1:]))

        return {k for k, hops in network.usual().items() if links(k[0], hops) & self.ports()}

    def _configure(self, *lines: str) -> None:
        network.vtysh(self.router, "configure terminal", *lines)


class Down(Fault):
    """The ports lose their carrier, so packets are lost until the routers converge."""

    def begin(self) -> None:
        network.ip(self.router, *(f"link set to-{n} down" for n in self.towards))

    def mend(self) -> None:
        network.ip(self.router, *(f"link set to-{n} up" for n in self.towards))


class Filter(Fault):
    """The router drops what it would forward there, and no routing protocol knows."""

    def begin(self) -> None:
        rules = "".join(f'oifname "to-{n}" drop; ' for n in self.towards)
        network.on(self.router, "nft", f"add table inet acl; flush table inet acl; table inet acl {{ chain out {{ type filter hook forward priority 0; {rules}}}; }}")

    def mend(self) -> None:
        network.on(self.router, "nft", "delete table inet acl")

    def may_be_at_router(self, router: str) -> bool:
        return router == self.router


@dataclass
class Static(Fault):
    """The router gets more specific routes to some networks. Linux rations the refusals of an unreachable one."""
    route: str = "unreachable {}"  # as `ip route` takes it
    nets: range = network.ANNOUNCES["far"]

    def begin(self) -> None:
        self._edit("add")

    def mend(self) -> None:
        self._edit("del")

    def moves(self) -> set[Key]:
        targets = set(map(network.target, self.nets))
        return {k for k in super().moves() if k[1] in targets}

    def may_be_at_router(self, router: str) -> bool:
        return router == self.router

    def _edit(self, verb: str) -> None:
        network.ip(self.router, *(f"route {verb} " + self.route.format(f"198.19.{n}.0/25") for n in self.nets))


class Ration(Fault):
    """A host begins to ration its errors, as Linux does by default. That moves no path."""

    def begin(self) -> None:
        network.on(self.router, "sysctl", "-qw", "net.ipv4.icmp_ratelimit=1000", "net.ipv4.icmp_ratemask=6168")

    def mend(self) -> None:
        network.on(self.router, "sysctl", "-qw", "net.ipv4.icmp_ratelimit=0", "net.ipv4.icmp_ratemask=0")


class Drain(Fault):
    """The ports get a high OSPF cost."""

    def begin(self) -> None:
        self._set_cost(100)

    def mend(self) -> None:
        self._set_cost(10)

    def _set_cost(self, cost: int) -> None:
        self._configure(*(line for n in self.towards for line in (f"interface to-{n}", f"ip ospf cost {cost}")))


class Overload(Fault):
    """The router asks OSPF to route around it."""

    def begin(self) -> None:
        self._configure("router ospf", "max-metric router-lsa administrative")

    def mend(self) -> None:
        self._configure("router ospf", "no max-metric router-lsa administrative")


class Depreference(Fault):
    """BGP prefers any other neighbour's routes."""

    def begin(self) -> None:
        self._set_weight(1)

    def mend(self) -> None:
        self._set_weight(200)

    def _set_weight(self, weight: int) -> None:
        self._configure(f"router bgp {network.ASN[self.router]}", "address-family ipv4 unicast",
                        *(f"neighbor {ADDRESS[n, self.router]} weight {weight}" for n in self.towards))
