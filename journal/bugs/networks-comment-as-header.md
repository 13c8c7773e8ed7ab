# The shared reader of lists dropped names and rows of networks

**Found by.** An independent model that tried to break the fixes of tables and lists.

**How it showed.** `# AS,type,company` was taken for a header, so all names went unread. `#1042,64505,customer` passed for a comment, and a mistyped first row for a title.

**Cause.** In other lists an unknown column is a label, so a wrong header loses nothing. Here it is ignored.

**Fix.** A comment heads this table only if all its names are read. A row that may be a comment is refused, as elsewhere.

**Test.** `TestNetworksAreReadAsPeopleSaveThem`.

**Cost.** Nothing.

**Attempts that failed.** None.
The next tester found that `# id,relation,asn` then loaded the ids as AS numbers. A comment that puts the AS number in a later column is now always the header.
