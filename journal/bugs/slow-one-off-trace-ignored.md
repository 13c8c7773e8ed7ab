# The result of a slow one-off trace was ignored

- **Found by:** an independent model, from reading the code.
- **How it showed:** in a unit test only. A result that came after 12 s was dropped, though its caller waits for 20.
- **Cause:** an order with no result is sent again under a new id, in case it was lost. Only the newest id was remembered.
- **Fix:** the first result of any of its orders answers.
- **Test:** `TestAOneOffTraceThatOutlastsItsOrderStillAnswers`.
- **Cost:** none known.
