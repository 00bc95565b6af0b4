# A server went on when another store took its path

**Found by** an independent trial of the launcher's cluster.

**How it showed.** A frozen server woke with a restored backup at its path, and confirmed a batch into that store. With a fresh store there it answered 503, and did not end.

**Cause.** The store's `IdentityGuard` never reached its four logs. Each had a guard for uninstalled logs, whose checks always pass, and whose stop nobody sees.

**Fix.** The logs get the store's guard.

**Test.** `TakenPathTest`.

**Cost.** A look at the charter when a log is first confirmed, or its last known entry has gone or changed. Those three calls made a slow writer miss its pause in `RollbackTest`, by one step. So a log's first confirmation no longer looks at the slot after the last that it has just listed. Epochs are dropped whole and oldest first, so if that entry is still there, the listing missed none that preceded it.
