# One BMP sender's endless neighbours hid other routers' foreign routes

**Found by.** A tester, a model.

**How it showed.** Two million neighbours took 4 GiB, and another router's hijack raised no alert.

**Cause.** Only the limit on prefixes bounded the neighbours' tables, and each survey listed them all. Each Peer Down walked them all too.

**Fix.** A server keeps 65,536, and the session with the most gives way. A peer's tables are found by an index.

**Test.** `TestEndlessPeersCostOnlyTheirRouter`.

**Cost.** None is known.
