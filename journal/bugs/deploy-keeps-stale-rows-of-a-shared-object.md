# An object that two steps shared kept stale rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** One step removed parts of a parsed page that another read too. After an edit of the first, the second kept its rows.

**Cause.** A signature covered only what is upstream of a step, and a backfill skipped the branches that it kept.

**Fix.** `SharedRows` finds the steps that get the same objects, unless those are values, or have only collections and no code downstream changes one. Their signatures name each other, and they are rebuilt together.

**Test.** `OrdinaryJavaIT.stepsThatShareAnObject…`.

**Cost.** An edit of one such step rebuilds all. Not measured.
