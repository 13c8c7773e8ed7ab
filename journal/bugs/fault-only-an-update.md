# A fault can come only as an update of another's alert

**Open.** **Found by** [the judge of pages](../judge-of-pages.md), in some plays of stories 49 and 3019.

**How it shows.** In story 3019, two ports of one router outlast their windows. The first pages, and the second's rule is added to that alert. In story 49, a filter joins a reroute's event, which pages by the rule on moved paths, and the customer's rule follows as an update. A webhook that pages only on `opened` hears of one fault.

**Cause.** One event has both faults, and an event has one alert. Whether they share an event is a race in those stories.

**Test.** `TestEachOfTwoPortsThatOutlastTheirWindowsPages`, which is expected to fail. It stages the event of story 3019, so it fails every time. Story 49 has no test of its own.

**What failed.** Whole servers were given two such ports with windows that end 30 s apart. The event was then sure of the router, and [paged within the windows](two-windows-one-router.md).
