# The new planner on real servers at full size

## Questions that one machine has left

On one machine of 32 cores, three servers, 400 probers and the simulator want more cores than there are, so the simulator replies late and the run does not count.
The model has run at full size only in `eval`, which waits for it. Real probers and readers do not.

1. Can three servers of 8 cores carry the model through a core link, a wide prefix shift and `failover.yaml`, and how does it compare with the earlier planner on the same machines?
   Each scenario takes three servers and four machines of load.
2. Why does the simulator reply late, even on a machine that runs no server?
3. Do cores and memory level off over the 70 minutes of `steady.yaml`?
4. Do twelve servers serve `grow-12.yaml`, which gives each its share of full size, and if not, what grows with the cluster? That takes sixteen machines of load.
   Only then is `billion.yaml` worth a run.
