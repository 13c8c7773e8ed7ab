# `events` and `report` did not name the target that stands in

**Found by.** An independent model.

**How it showed.** Asked about an address inside a listed prefix, they answered for the prefix's target as if the address itself were probed.

**Cause.** The filter was rewritten, and no answer said so.

**Fix.** `Watched.stand_in` names the target, and each command that says how much was watched prints it.

**Test.** `TestAnAnswerNamesTheTargetThatStandsIn`.

**Cost.** One optional field in the API.
