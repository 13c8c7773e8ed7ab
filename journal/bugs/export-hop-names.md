# Exports had no names of hops

**Found by.** An independent model, testing the running server.

**How it showed.** The columns of names were empty in `export routes` and `export event`.

**Cause.** The client asks for compact pages, whose hops the server did not name.

**Fix.** It names them from the page's table of hops.

**Test.** `TestTheHopsOfACompactPageAreNamed`.

**Cost.** Pages with details are larger by their names. Not measured.
