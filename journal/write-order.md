# A write takes its place before it is confirmed

A write can be held up for any time: in a socket while a link is cut, or in a paused server. Meanwhile its caller gives up, sends it again
elsewhere, and writes something else. The first copy must not land after that.

The leader gives each write a place in a line when it arrives, and only then asks whether it is still wanted. For a write that was passed on,
it calls the sender back. The sender says yes once at most, and only while it still waits for that attempt and its own caller is there:
the kernel has the connection as open, and in HTTP/2 every frame that has arrived has been dealt with. Writes are proposed in the line's order,
in the term in which they arrived. A yes means that the caller had not given up when the write already had its place, so anything that it sends
afterwards comes behind. The same question covers a token that was revoked meanwhile.

A sender offers a write again only if it never said yes, or the leader says that nothing was proposed. Otherwise it answers `unavailable`.

## Ways not taken

- **A term and an id on each call.** That stops a copy from an earlier term. It does not stop one that the client repeated at another server
  while the leader stayed the same, nor a server that wakes and passes the write on afresh.
- **Refusing writes for a second after a pause.** It needs a threshold, and the bug showed with pauses of 0.3 s. A busy machine would trip it.

## Costs and limits

A write that is passed on takes one more round trip. A sender that falls silent holds up a group's other writes for 2 s at most; results are not held up.
A write whose leader dies between the yes and the answer gets `unavailable`, where it was once repeated blindly.
Each group has its own line, so a write that is never acknowledged may still follow a later one to another group.
If the network or a proxy delivers a request and holds back the close behind it, the server cannot tell it from a live call.
Other systems than Linux go by the request's context alone.
