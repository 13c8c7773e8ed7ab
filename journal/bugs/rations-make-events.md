# Rationed replies make false events

**Found by.** A model, in `eval`.

**How it shows.** A million paths are watched for 400 s, and nothing happens. 70% of routers send five replies a second, 5% of packets are lost, and 7% of imports are out of date. Nine false events are shown.

**Cause.** It was not traced. A small network with no out-of-date import, and two replies a second, has false events with seeds 3, 5, 6 and 7 of the first seven. With no limit on replies, those four seeds have none. No fix has been tried.

**Test.** `knownissues/rationed.yaml` is that network, and is expected to have a false event.
