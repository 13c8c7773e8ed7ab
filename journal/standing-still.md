# A machine that stands still

A virtual machine with a whole cluster on it once stood still for 46 s, and had its wall clock moved. `as_of` then fell behind, and a restarted server was not seen to come back.

## What was tried

Three servers and two probers, as processes on loopback. One server, then one prober, then all were stopped with SIGSTOP for 46 s while every route changed. Each woke with its wall clock moved by 46 s: ahead in one run, and back in another.

| Stopped | `as_of` off by | The old route was current, after waking | All right at the next look, after 12 s |
|---|---|---|---|
| one server | under 0.05 s | never | yes |
| one prober | under 0.05 s | never | yes |
| all | under 0.05 s | for up to 2.1 s | yes |

A server that was killed afterwards came back. The first count of probes, by the mock network's own clock on overloaded cores, gave 52 in a second against a budget of 50. By the kernel's timestamps, over a sliding second, the most was 49.

## What that cannot show

The monotonic clock runs on through SIGSTOP, and stops in a suspend. By the code, a majority that was suspended takes the step of its wall clocks for [a bad time source](bugs/n-running-clocks-followed.md), and does not follow it.
Timestamps then stay behind by the length of the suspend, with a warning, until the servers have been restarted one by one. That would explain `as_of`. It was not run, and the server that did not come back is unexplained.
