# An accepted loss closed the alert of an outage

**Found by.** An independent model testing the operator's tools.

**How it showed.** 72 s into an outage of 30 paths, all still dark, the alert closed as "has lasted 30 minutes, and its routes now count as normal: 0 paths moved".

**Cause.** The emptied shard had no paths in the event, so the pool settled it after 35 s. Alerts took no paths for no harm, and worded every settling as 30 minutes.

**Fix.** While an event has `shards_lost`, its example stands in for the lost paths. It is traced every 10 s, and the alert is held as for a silent shard until it is back. A shard that has just come back may not have logged its loss, so no alert of its closes by age for 20 s. An early settling has words of its own, and notices name the loss.

**Options judged by reading.** Keeping the event open only puts the false closing off for 30 minutes. Counting the routes that now end at the break holds the alert for good wherever some always ended there, since a first trace cannot tell a hole from a firewall.

**Test.** `TestAnAlertWithoutWitnessesWhosePathsAreLostWaitsForTheEventsExample` and `TestALongOutageIsNotOverTheMomentThatItsShardComesBackEmpty`.

**One path was too few.** Another independent model excluded the example, and a mended outage's alert fired for good. Mending the example alone closed it with the rest dark.
So from cluster version 2 an alert keeps, for each rule on outages, an even draw of up to 128 cut-off paths with the ends of their usual routes. After a loss it holds while their share that is away would match the rule. Excluded paths are left out of that share.
That costs some 3 KB of the catalog for each firing rule. The example still serves rules on moved paths, and alerts from before the upgrade.
`TestLostPathsThatStayDarkHoldTheirAlertThoughTheExampleIsBack` and `TestAnExcludedPathHoldsNoAlertAfterALoss` show it.

**What is left.** Under one in 128 of a lost outage's paths can stay dark unseen. The event itself still settles, and `report` lacks the lost paths.
