# `tokens create -o` onto a full disk left the token valid

- **Found by** an independent model, testing the running cluster.
- **How it showed:** The command failed, and the name was taken by a token that nobody had.
- **Cause:** Only the opening of the file came before the token was made.
- **Fix:** The command revokes a token that it cannot write, and says so.
- **Test:** `TestATokenThatCannotBeKeptIsRevoked`.
