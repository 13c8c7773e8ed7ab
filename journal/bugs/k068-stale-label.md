# K68: a label that was taken off a destination stayed

- **Found by** independent models testing the clients and the operator's tools.
- **Showed as** a destination that still matched its old customer after its cell was emptied.
- **Cause:** rows without labels were left out of the catalog's entry.
- **Fix:** an add replaces the labels, even with none. One that names vantage points and has no labels leaves those of a destination that is still tracked.
- **Test:** `TestAnAddReplacesLabelsEvenWithNone`.
- **Cost:** adding a plain list over a labelled one now takes the labels off.
- **Failed attempts:** none.
