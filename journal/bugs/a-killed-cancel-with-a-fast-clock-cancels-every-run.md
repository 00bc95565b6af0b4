# A killed cancel with a fast clock cancelled every run

**Found by** an independent trial of the known losses and hangs.

**How it showed.** Its file stayed, and cancelled all that began before the time in its name.

**Cause.** A run compared that time with its own clock.

**Fix.** A run lists the requests as it begins, and obeys only later ones.

**Test.** `CancelRequestsTest`.

**Cost.** One listing of the store's top folder at the start of each run. Not measured.
