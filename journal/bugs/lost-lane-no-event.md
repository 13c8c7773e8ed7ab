# A hidden link that leaves one level or IP version opens no event

**Found by.** A model, while it added [areas and topologies](../areas-and-topologies.md).

**How it shows.** A hidden link leaves IS-IS's standard topology, and stays in IPv6's own. The hops that are inferred for its IPv4 paths change, and no event opens.

**Cause.** `Record.With` notes the departures of whole links, and only those open events. A link that loses one lane is still there. No fix has been tried.

**Test.** `TestAHiddenLinkThatLosesOneIPVersionIsAnEvent` is expected to fail.
