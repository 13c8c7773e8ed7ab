# An earlier command line removed a /24 when asked for its /16

- **Found by** an independent model, testing the running cluster.
- **How it showed:** 0.2.0's `destinations remove` of a /16 took the /24 that begins it.
- **Cause:** It sends a prefix as its first host, which is a valid name for the /24.
- **Fix:** An address that begins a listed prefix which is probed elsewhere is refused from callers that name only the Connect library. Refusing it from everyone would have broken removal by target.
- **Test:** `TestAnEarlierCommandLineCannotRemoveOnePrefixForAnother`.
- **Cost:** Other Go programs with the default user agent must write such an address as a /32.
