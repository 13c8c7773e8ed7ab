# A compressed bulk file was refused

**Found by** an independent model testing the clients and connectors.

**How it showed.** `import routes.bulk.gz` said that the file was no export.

**Cause.** The format's first bytes were looked for before decompressing.

**Fix.** They are looked for after.

**Test.** `TestABulkFileMayBeCompressed`.

**Cost.** None.

**Attempts that failed.** None.
