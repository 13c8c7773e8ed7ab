# Proving that a hop has lost its paths

*Partly replaced by [beliefs and causes](beliefs-and-causes.md).*

## The problem

The plainest event of all, one link failing under two million paths, was missed almost whole in one of the shared mixes.
[`roll-call/swap.yaml`](roll-call/swap.yaml) is a like failure in the same network: recall was 0.37 after two minutes.
In both, the paths reach the same router by another link, so one address is swapped for another and nothing else moves.

We first suspected that the two addresses had been taken for a balancer's choices. To find out, a scratch build logged every
probe, verdict and ruling for 5,000 moved paths, and sorted the missed ones by what the planner believed of them.
That showed four causes, of which the suspected one was the least general.

| Cause | Sign |
|---|---|
| The router rations its replies, and is the only witness. Each of 16 shards wanted 45 of its own | No sample at the lead after 15 s, and 68 after 45 s |
| Short of replies there, probes went to other hops, which the paths had kept | 31 stays among 86 samples, at a hop that no longer existed |
| All changes of a swap are alike, and the catalog keeps only distinct ones | The busier direction of the link never became a cause, so its hop was too costly to follow |
| A balancer whose branches differ in length shifts every later hop, and those were all marked as varying | Neither the watch nor a sample would aim at the lead, on any path |

## Options

**Pool the samples that the searches take anyway.** Count a stay at a lead only if that lead answered, let any lead qualify, add the
shards' counts up, and forgive early stays after a long run of moves. Its first form is
[`roll-call/pooled-samples.patch`](roll-call/pooled-samples.patch), against `2690e64`.
It failed, because those samples are not fair. Most of them verify paths that are already reported, so a hop that merely lies next to the
failure collects thousands of moves and no stays. A router's failure that had been reached in 35 s was now never reached, with precision
falling to 0.82 after two minutes. And a second swap still stood at 0.46.

**Ask the hop itself, on paths drawn evenly from all that crossed it.** This is kept. It costs three probes a round for a lead that is still there,
and 24 to 72 for one that is not. Any reply from the hop, to any probe in any shard, refutes it.

| `swap.yaml`, one run each | `reach_s` | `recall_120` |
|---|---|---|
| Before any of this (`2690e64`) | never | 0.37 |
| With the other three causes put right, `--without roll-call` | never | 0.82 |
| With the roll call | 12 | 1.00 |

## What went wrong on the way

- A shard stopped asking once the others had proved the lead empty. But a hop can be empty for their vantage points and not for its own.
  Now it reports at once and finishes its own call.
- An empty lead overruled every sample. Where an earlier event had taken the paths off the lead, 118 of 121 samples stayed and they were
  still reported. A cell's own stays now count against it.
- Where a router that never answers takes the lead's place, 90 probes drew nothing. The call now tries the next TTL that differs.

## What it cannot do

A path that chose between the old and the new address packet by packet does lose the old one, and is reported. The scorer counts it as
unmoved, since one of its routes is the same. That cost one tuning event its reach, at a precision of 0.96.
