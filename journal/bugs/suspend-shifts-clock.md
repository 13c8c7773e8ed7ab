# A suspended server did not notice that it had slept

- **Found by:** an independent model, reading the manual.
- **How it showed:** It was not run. By the code, every timestamp stayed behind by the time asleep, and old routes passed for current.
- **Cause:** Go's monotonic clock stops while Linux is suspended.
- **Fix:** Servers read `CLOCK_BOOTTIME`. That is a system call, of 0.4 microseconds on a loaded test machine, so it is now [read only when it may have leapt](../moving-messages.md#the-uptime).
- **Test:** None shows it, since no machine could be suspended. A hypervisor that stops a guest without telling it stops that clock too.
