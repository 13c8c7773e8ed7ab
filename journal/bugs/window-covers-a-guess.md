# A window on a healthy port covered a guess

**Found by** an independent model, testing an earlier release.

**How it showed.** While the cause was a guess, a window on any suspect that the paths had left covered the event, and a reroute paged nobody.

**Cause.** Every suspect counted as much as the best guess. With five suspects, every hop that was left counted.

**Fix.** A hop that paths left together with the guess is a bystander. It counts only if the window also has the guess, or a router has spoken of its link. Routers' messages are now filed for a guess's suspects too.

**Test.** `TestAWindowOnAHealthyPortDoesNotCoverAGuess`, `TestOfTwoLinksInARowAWindowCoversTheGuessOrTheOneThatItsRouterSpokeOf`.

**Cost.** Without router feeds, planned work pages when the guess is wrong. See [places](../places.md).
