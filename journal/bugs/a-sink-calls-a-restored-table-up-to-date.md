# A sink called a restored table up to date

**Found by** an independent trial of the documented limits.

**How it showed.** One table was restored from a dump, and kept its old rows.

**Cause.** Only the checkpoint's table knew the version.

**Fix.** Each commit stamps every table. See [the design](../proofs-in-targets.md).

**Test.** `PostgresSinkIT.aTableThatIsRestoredAloneIsLoadedAgain`.
