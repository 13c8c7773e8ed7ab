# An alert said that a failure went on, before any probe

**Found by** an independent model, after a restore.

**How it showed.** After over 30 minutes with nothing watching, an alert closed at once with "has lasted 30 minutes, and goes on". The failure had long been mended.

**Cause.** That closing went by the clock alone.

**Fix.** It waits until one of the event's vantage points has watched for 30 s since its last lapse of over a minute. A repair that is found by then closes it as undone.

**Test.** `TestAFailureIsNotSaidToGoOnBeforeItIsWatchedAgain`.

**Cost.** The alert stays open while all those vantage points are away. The shards are asked for lapses every 10 s while an alert's or a rule's event is that old.
