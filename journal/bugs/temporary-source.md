# A prober took a temporary IPv6 address as its source

- **Found by** an independent model, reading the manual.
- **How it showed:** In a namespace with privacy addresses, the temporary one was chosen. Each new one can move paths to other branches, which shows as changes.
- **Cause:** The kernel was asked for its usual choice.
- **Fix:** It is asked to prefer a public address.
- **Test:** `TestTheUsualSourceIsNoTemporaryAddress`.
- **Cost:** On such a host the source changes once more, at the upgrade.
