# A flapping hidden link paged again when one path had changed its exit

**Found by** a tester, a model.

**How it showed.** A second event and a second page, while the first alert fired.

**Cause.** A failure was a new round only if its steps were the same, since a shard that has missed a round lists it by the event's steps.

**Fix.** The event keeps what differed in earlier rounds (`Loss.Revisions`), from cluster version 4.

**Test.** `TestAFlapIsOneEventWhateverItsStepsAre`.

**Cost.** Up to 25,000 more steps in an event. Past that, a shard that missed the oldest rounds lists them by a later one's.
