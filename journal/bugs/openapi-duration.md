# The OpenAPI file called durations ISO 8601

**Found by.** An independent model, testing the running server.

**How it showed.** `PT2H` got a 400.

**Cause.** It is the generator's default.

**Fix.** The base file has its own schema for them.

**Test.** `TestOpenAPIDoesNotCallDurationsISO`.

**Cost.** None is known.
