# K55: a call that was never run got a 200

- **Found by** an independent model testing the clients.
- **How it showed.** In four restarts under load, 31 to 56 writes got an empty `200 OK` and were not stored.
- **Cause.** A call that was cancelled while it waited for the rate limiter returned without writing anything, which HTTP sends as 200. A stopping server cancelled its calls before it closed their connections.
- **Fix.** The server already closed connections first, which hid it. A call could still end there in other ways, as when its token was revoked. It now gets `unavailable`.
- **Test.** `TestACallThatEndsBeforeItsTurnIsNotAnsweredWithSuccess`.
- **Cost.** Nothing.
- **Failed attempts.** None.
