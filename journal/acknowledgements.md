# What an acknowledgement means

An acknowledgement means that the live cluster has logged the write, and a command never does more than was asked. Three finds broke that, each through a list of special cases that had a gap.

## No write is answered from a read

A leader [gives each write a place in line](../internal/server/write.go) before it asks whether the caller still wants it. That orders only the writes that reach the line.
A read shows what is committed, and a write that was given up can be proposed and not yet committed. So [whatever a call decides from a read](bugs/given-up-write-replaces-later-one.md) can be overturned.

| Option | Verdict |
|---|---|
| Log the swap even if nothing changes | It mends the three tables of the find, and no refusal: "there is no such window" swaps nothing. The alert loops share that code, and would log an entry each second |
| Make reads wait for all that is proposed | Every read would pay for a sync, and a write that is in line and not yet proposed would still be missed |
| Log an entry at a writing call's first read | Calls that never read would pay nothing. But the check of a token reads from inside the line, and would wait for itself. Reads of shards would need it too |
| **Begin every call that may write with an empty entry** | Chosen, and the only one built. It is one interceptor, which goes by the method's declared idempotency, so a new call is covered unasked |

`Import` already did this for itself, and that case is gone. `Trace` is exempt, since it answers with a measurement. Enrolment is no Connect call, so it asks for the entry itself.

**Cost.** One more commit for each operator's write, which is one sync and one round trip to a majority. Probers' results and reads pay nothing. A bad request to a cluster without a quorum is now told `unavailable` first.

**A wrong guess.** The seeded test first drew each value at random, and caught one table of six without the fix. The bug needs a write that changes the table and then one that puts it back, so the stories now mostly do that.

## What a server that is not live serves

`servedUpTo` in `internal/server/standing.go` gives each path the worst role in which it is served, and a path that it does not list is for the live cluster alone.

| Role | Serves |
|---|---|
| A read-only copy | Calls that are declared free of side effects, and what is below |
| Replaced, or known to be rolled back | Status, backup, metrics, profiles, the page's files and its own peers |

- A stream is judged before each message. Followers are sent one twice a second, so no timer or context is needed.
- A write is judged again when the leader asks whether it is still wanted. The leader also judges by its own role, since the server that passed the write on may not have been told.
- `/quorumz` is refused too. The client asks it before each write, and used to choose the replaced server again for 20 s. A copy has a quorum, so the client now also asks last a server that has refused a write.

We thought of letting the key's holder make a token at a copy, to look at a drill's page. That token would be acknowledged and unknown to the live cluster, so it is refused. `--cluster-key` and `--keep-credentials` both give access.

## A server that is too old

Since 0.4.0 a server refuses a field that it does not know. An earlier one [drops it](bugs/label-ignored-by-old-server.md), and a selector that is dropped selects everything.

| Option | Verdict |
|---|---|
| Send the calls that have selectors in JSON, which every release checks | What 0.4.0 did. Each new selector must be remembered |
| Send every call in JSON to an old server | It keeps old servers usable, but needs a second client, or a translation of every stream, only for them |
| Compare the release in `status` | A status reads every shard, and a build from source has no number |
| **Try the server once, with a field that no release will have** | Chosen. It tests the very property that matters, and is refused before any work |

The trial is a `GetStatus`. It was first a small read, but with a key that needs a quorum, and `status` must work without one.
Servers now say in a header that they are strict, so only those of 0.4.0 and 0.5.0 are tried, at one round trip for each client. A write or stream always follows a check of the quorum at the same server, so the verdict comes before it.

**Cost.** This release's commands do nothing at a server of 0.3.0 or earlier, not even a backup. That release's own program does.
