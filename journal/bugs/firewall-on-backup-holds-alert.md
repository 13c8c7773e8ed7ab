# An alert never closed if the repair came by a firewall's other port

**Found by** a tester, a model.

**How it showed.** A customer's firewall always answers "prohibited". Their link failed and paged. The backup link took over, and the firewall answered from another address. The alert fired on.

**Cause.** Such a route may or may not end at the same router. So it began no spell, but it ended none either.

**Fix.** A refusal that would begin no spell ends one. A dark route that may only lack its refusal still does not, since a later trace will have that.

**Tests.** `TestSpells`, `TestOnlyOurOwnProbesBeginOrEndASpell`.

**Cost.** Another router's refusal with the same code, as far away and off the usual route, passes for the firewall's. It did so before, if it was the first sign.
