# A second black hole joined the first one's event

**Found by** an independent model, on FRR routers.

**How it showed.** A customer's network went dark, and 45 s later a core router before it. Webhooks had only `updated`. When the core was mended, the event was `undone` with the customer still dark.

**Cause.** Any two holes in one AS within two minutes were taken for one, since each part of a hole has to be met by itself.

**Fix.** They are apart if the first one's traces still got through the second's router. So they are if the second is at another router, over 20 s later, and has too many paths to have gone unnoticed.
Where probes are plenty, a later part gets a roll call, and no site on one trace's word.

**What failed.** Without that last rule, 4 or more plays of 16 still joined them: one trace that was under way put the second hole too far along.

**Test.** `TestALaterHoleAtAnotherRouterOfOneASIsAnotherEvent`. In 1 play of 40 the second hole made a small further event.

**Cost.** One router that begins to drop on a further port much later makes a second event.
