// Package netns checks Changewatch against a real network: Linux routers in network namespaces, running BIRD.
// The kernel forwards and answers the probes, scamper says what the routes are, and tcpdump counts the packets,
// so none of the simulator's assumptions can hide a mistake. It needs Linux and root.
package netns
