# World-readable secret files were accepted

**Found by.** An independent model testing alerts and access.

**How it showed.** The server started with `page_key`, `secret_file` and `token_file` at mode 644, as the manual's own command made them.

**Cause.** Those three did not go through `auth.ReadSecret`.

**Fix.** They do, and the manual sets a umask. A token file that is empty or has two lines is refused too.

**Test.** `TestASecretFileMustBePrivateAndHoldOneLine`, `TestAPageKeyThatIsOpenToAllIsRefused`.

**Cost.** A server with such a file does not start until `chmod o-rw` is run on it.

**Attempts that failed.** None is on record.
