# A bare `approve` published a result that nobody saw

**Found by** an independent trial of the journal's leads.

**How it showed.** An operator saw a hold of 850 rows, and approved a later one of 10.

**Cause.** The command chose the hold itself. No rule can know what the operator saw.

**Fix.** It needs `--hold`, and otherwise shows each hold with its command. The flag `changed` is gone.

**Test.** `LibraryContract.aRollbackEndsAHoldAndItsApproval`.

**Cost.** Scripts must name the hold.
