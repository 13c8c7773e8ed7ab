# A trace stayed under other values in the form

**Found by** an independent model, comparing the page with the command line.

**How it showed.** After another address was typed, the old route stayed. A server that stood still left the form loading, and with no prober online it said "No vantage point is named".

**The cause.** The answer was tied to nothing, the call had no deadline, and a browser sends no disabled choice.

**The fix.** A change to the form drops the answer and its call, which has the deadline of the path's own page. An offline vantage point is marked and can be chosen, so the server gives the true reason. It costs nothing.

**The test** is `TestATraceGoesWhenItsQuestionChanges`, in a browser. It does not wait for the deadline.
