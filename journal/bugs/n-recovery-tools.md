# Salvage failed on a read-only disk, and restore on a newly installed machine

- **Found by** an independent model testing the operator's tools.
- **Showed as** `open DIR/LOCK: read-only file system`, and `mkdir: permission denied` as the server's user.
- **Cause:** Pebble makes its lock file even to read. The package left `/var/lib/changewatch` to systemd, which makes it only at the first start.
- **Fix:** salvage does without the lock on a read-only file system. The package makes the directory, and `restore` says what it needs of one.
- **Test:** `TestAReadOnlyDiskCanBeSalvaged`. The package's script has none.
- **Cost:** through a read-only mount, salvage cannot tell that a server is running on the same disk.
- **Failed attempts:** none.
