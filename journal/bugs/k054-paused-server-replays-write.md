# K54: a paused server applied a write that its client had given up

- **Found by** two independent models, testing clients' records and replication.
- **How it showed.** Clients timed out at a paused server, lifted exclusions at another, and then added them again. When the first server woke it lifted them once more, and the addresses were probed.
- **Cause.** The server read the request from its socket, and acted on it before it read the close behind it.
- **Fix.** A write [takes its place in line](../write-order.md), and then the kernel is asked whether its caller is still there. The CLI and the Go client reset a connection that they give up, so that a cut link does not deliver the request later.
- **Tests.** `TestAPausedServerDropsTheWritesThatTheirCallersGaveUp`, `TestAWriteThatWasConfirmedGoesAheadOfAllThatCameLater`, `TestACallerIsPresentOnlyOnceAllThatItSentHasBeenDealtWith`, `TestACallThatIsGivenUpResetsItsConnection`.
- **Cost.** A system call for each write. A server that falls silent with a write on offer holds up others for 2 s at most.
- **Failed attempts.** None.
