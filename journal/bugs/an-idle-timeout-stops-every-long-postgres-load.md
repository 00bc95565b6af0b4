# An idle timeout stopped every long PostgreSQL load

**Found by** an independent trial of the sinks.

**How it showed.** Each try sent all rows, and failed at its commit.

**Cause.** The leader's session is idle while the writers work.

**Fix.** The commit connects again if that session has ended.

**Test.** `PostgresSinkIT.aStepOutlastsTheEndOfItsIdleSession`.

**Cost.** One round trip in a step.
