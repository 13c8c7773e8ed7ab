# `events` named who was hit by replaced labels

**Found by.** An independent model testing the clients and connectors.

**How it showed.** For 5 minutes after a corrected list, `events` said `customer=acme` and `event 1` said `customer=initech`.

**Cause.** The cache of effects did not know the editions of labels, weights and origins.

**Fix.** They are part of its key, read from a confirmed catalog.

**Test.** `TestWhoWasHitIsWorkedOutAgainOnceTheirNamesChange`.

**Cost.** A read of the catalog for each event listed with its effect.

**Attempts that failed.** None is on record.
