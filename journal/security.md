# Securing a cluster with one key

## The problem

A prober sends packets to whatever addresses it is told, from hundreds of networks, and some of them sit on machines that other people run. So whoever can give orders has a scanner, and one stolen prober must not be able to write another's routes. Against that stood the aim of a three-machine set-up on one page. People turn off security that is hard to set up, so there is no switch to turn it off, and it had to be easy.

Two things about this product shaped the design. Probers run unattended and may have a wrong date; they take their time from the cluster. And a server may come back with an old disk, which holds an old list of revocations.

## What was chosen

**One key, on every server.** It signs server certificates, prober certificates and tokens. The alternative, weighed and not built, was an offline root with a certificate for each server and an online intermediate for probers. That helps against a stolen server only if the others distrust it, and they do not: a Raft member is believed, and holds all the data. It would have cost a file for each server, a list of its names, and an expiry date to miss. The price of one key is that removing a server does not take the key from it, and that replacing the key is a cut-over.

**A token carries a hash of the cluster's public key.** The holder checks the server's chain against it before sending anything, as a kubeadm node does with its discovery hash. A prober or a client therefore needs one string and no `ca.pem`. Our own programs ask for one fixed server name, so tunnels and NAT need no list of aliases.

**Dates are judged only by servers, on the cluster's clock.** The certificate that servers show each other never expires, since its key lives only in the memory of a process that also holds the cluster key. A prober renews at its start and every 24 hours of running. Its expiry and revocation are checked at each call rather than in the handshake, because a prober keeps one connection for days, and because a refusal can then say what to do.

**Tokens are signed, and the catalog only records them.** With random tokens and stored hashes, a server with an empty disk and no quorum could have admitted no one, just when `status` and `/metrics` matter most. A test wipes the disk of the only running server and asks it for its status. A backup holds no secret either.

**The catalog names a prober's key, not its certificate.** Renewal then writes nothing, and revoking is one write.

## How fresh must the revocations be?

The local replica is not enough: a server restarted from an old disk would admit a revoked token, and its handler would then wait to catch up and answer correctly. Reading through the quorum on every call is the simple cure. Both were built, and run with `BenchmarkRead` in `internal/auth/gate`: 30,000 `GetRoute` calls from 16 clients against three servers in one process, `GOMAXPROCS=4`, on a heavily loaded machine. CPU is for the whole process, start-up included, in three runs each.

| | CPU seconds | Time a call |
|---|---|---|
| no key, plain HTTP | 10.6, 11.0, 11.4 | 2.0 ms |
| TLS and token; a quorum read vouches for the replica for 2 s | 11.2, 11.7, 11.8 | 2.0 ms |
| TLS and token; a quorum read on every call ([patch](security/quorum-on-every-read.patch)) | 12.8, 12.8, 13.1 | 2.0 ms |

The guess was that the extra read would show in latency. On loopback it does not, and it costs 9% more CPU, which is a little more than all of TLS and the token together (7%). The two seconds stayed, because between real machines that read is one more round trip before the handler's own; that was not measured. Writes always read through the quorum. Probers need one such read after a server starts, and none after it, so that an election in the catalog does not stop probing. A refusal is always confirmed by the quorum, so a token that was just made is never turned away by a server that lags.

## What went wrong

- Records were first filed by name alone. Writing down how to replace the key showed the flaw: anyone who had revoked the `initial` token, as the docs advise, would find the new key's first token dead too, and every prober's name taken. They are now filed under the key's hash.
- The first check for "a token was given in place of its file" looked at the start of the path. The configuration makes paths absolute before that, so the error would have printed the token.
- The `Host` check against DNS rebinding broke the lab of real routers at once, which ran its servers on 10.0.0.1 with no key. That lab now enrols its probers like any other cluster, and so tests TLS across namespaces.
