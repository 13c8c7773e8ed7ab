# A round called paths away that were home

**Found by** a model checking the record of clients' requests.

**How it showed.** A link failed twice and was mended twice. A few paths were traced in the second failure, seconds before its round began. The first round counted them as away.

**Cause.** After an undo, any later trace of another route made a path away, even when that route had ceased to be current. Only traces since the next round's beginning were excused.

**Fix.** Away needs a current route, as the API says. Other such paths are unsure, whichever event has cast the doubt, unless their history shows that they came back.

**Test.** `TestARouteThatIsNotCurrentDoesNotShowAPathAway`.

**Cost.** A path that was truly left behind is unsure while its vantage point is paused or unheard. It is still listed as not back, and still counts against presuming its fellows back.
