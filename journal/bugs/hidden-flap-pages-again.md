# A hidden link's quick flap closed its alert, and paged again

**Found by.** A tester, a model.

**How it showed.** A link was back in one load and gone in the next, within a second. That gave 4 pages and 3 closings.

**Cause.** An event stayed open only for links that had left as it began. One that had left again was neither that nor present, so the event settled.

**Fix.** It stays open while none of its links is present and one is gone.

**Test.** `TestALinkThatComesAndGoesBetweenTwoDocketsKeepsItsEventOpen`.
