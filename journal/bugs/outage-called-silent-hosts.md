# Coverage called an outage's hosts silent

**Found by** a tester, a model.

**How it showed.** A router refused 20 paths with "host unreachable". Under their event, coverage said that those destinations do not answer, so that their outages cannot be seen.

**Cause.** That code was always read as a missing host, whatever the path used to do.

**Fix.** A path that is in a spell is stopped, in coverage and in the list of destinations.

**Test.** `TestCoverageTakesNoOutageForAHostThatNeverAnswers`.
