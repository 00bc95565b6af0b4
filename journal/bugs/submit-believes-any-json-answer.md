# The client took any JSON for an acknowledgement

**Found by** an independent trial of sending data.

**How it showed.** A gateway answered 200 with `{"status": "down"}`, and `submit` printed "Accepted as input version 0" and exited with 0.

**Cause.** Missing fields are read as 0 or false.

**Fix.** `Answers` requires an input version of at least 1 of a batch or a rollback, a receipt of a staged file, a version of a run, and one of its own fields of any other record that answers a write.

**Test.** `ClientTest.otherJsonIsNoAcknowledgement`.

**Cost.** None.
