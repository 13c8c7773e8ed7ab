# Small wrong answers of syncs

| How it showed | What was done | What was weighed |
|---|---|---|
| A VPN route, or another family's End-of-RIB, passed for the end of the IPv4 table. A sync took 34 of 200 prefixes | Only an empty UPDATE ends it. Tables that are not read are followed as they arrive | Ignoring them would let a long VPN table between two peers' tables pass for a pause |
| A route with no AS path was the operator's own | It gives no origin. An empty path still means the router's own AS | A BIRD that announces static routes must now have its space loaded. A static route can as well lead to anybody's network |
| An address added by hand in a customer's prefix had no `customer` label, so that customer's rules missed the prefix | The sync takes the lowest such address for its target | Wanting every such address would keep each probed after the list had dropped it. Others in the prefix still lack the label |
| A prefix that was withdrawn and added by hand was counted as left out of a table that lacked it | It counts only as removed | |
| With dampening, FRR's dump holds withdrawn routes | Only said in the manual | On FRR 8.4.4, the records of a live route and of a withdrawn one differed only in their prefix and sequence number. A withdrawn prefix is kept for a day in any case |
