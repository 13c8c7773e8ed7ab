# `servers add` took another spelling of a member's address

**Found by** a model checking the record of clients' requests, as a lead.

**How it showed.** `[::ffff:127.0.0.1]:7400` became a member beside `127.0.0.1:7400`, and was unreachable for ever.
The server did not get two votes, since it drops packets that bear another name. But the cluster counted a member that could never answer, and after two servers of three had crashed and returned it waited for that one.

**Cause.** A server's name is the text of its address, and nothing compared it with what the server there calls itself.

**Fix.** `servers add` asks the address for its name, and refuses if that is another. That also catches host names, and a new server that advertises something else. If nothing answers, it compares plain spellings with the members'.

**Test.** `TestAServerIsAddedOnlyUnderItsOwnName`.

**Cost.** Up to a second for an address that is silent. Another host name for a member that is down, or that runs 0.3.0, is still taken, since a server may be added before it starts. `servers remove` takes it out.
