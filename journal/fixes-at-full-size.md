# The fixes after 0.5.0, at full size

**The question,** written before the runs. Stored outages, exact indexes and the new look at alerts all add work to each result or each second.
Do three real servers still keep the promises at 100 million paths, and what do the fixes cost in reach, cores and memory?
The machine on which the fixes are made is busy with their tests, and `bad-day.yaml` needs all of 32 cores. So it takes one other machine of that size.
