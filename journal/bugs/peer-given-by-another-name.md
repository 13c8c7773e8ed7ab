# A server whose peer was given by another name never joined

**Found by.** An independent model that tested the operator's tools.

**How it showed.** `--peers` had `localhost:PORT` for a member that advertises `127.0.0.1:PORT`. The newcomer was added, and waited for ever.

**Cause.** A server's id is a hash of its advertised address. Packets to the other spelling were dropped, and an empty server joins no cluster that lacks a peer in its settings.

**Fix.** Each second, a server asks those peers that it does not know as members what they call themselves, and goes on as if it had been given that. This also serves founding, and a restart whose disk waits for strangers. A known member is never renamed, and two peers never become one, so a wrong DNS record cannot shrink a founding. Asking once before the start was rejected: it delays the start, and misses a peer that is down then.

**Test.** `TestAPeerMayBeGivenByAnotherAddressThanItAdvertises`.

**Cost.** Such a start takes a second longer. The answer is not stored, so a peer that is down counts as an unknown server until it is back. The log gives the spelling to use. `restore` asks nobody, and still needs the advertised addresses.
