# Changes on the command line follows another history

**Found by** an independent trial of the documented limits.

**How it showed.** A script got a rebuilt store's changes.

**Cause.** The command looked the id up itself.

**Fix.** Away from a terminal, `--from` needs the id or `--to`. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aScriptThatFollowsATableMustNameItsVersion`.

**Cost.** Such scripts must change.
