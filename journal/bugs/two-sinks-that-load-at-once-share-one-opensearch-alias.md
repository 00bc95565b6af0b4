# Two sinks that loaded at once shared one alias

**Found by** an independent trial of the sinks.

**How it showed.** A search found both stores' rows.

**Cause.** The name was checked only when a load began.

**Fix.** The commit checks again, and makes its index the alias's write index, of which there can be only one.

**Test.** `OpenSearchSinkIT.anAliasThatIsTakenDuringALoadIsNotShared`.
