# An array's new interface kept stale rows

**Found by** an independent trial of changed jobs, as a lead.

**How it showed.** A step asked `new A[0] instanceof M[]`. A deployment in which `A` had gained the interface `M` kept the step's rows.

**Cause.** A class's supertypes counted only if the step made an object of it, or named the class itself.

**Fix.** They also count if it makes an array of it.

**Test.** `ChangedCodeTest`, with "the interface of an array's class" and that of a matrix's.

**Cost.** An edit of such a class's fields or supertypes rebuilds the step. A `deploy` before the first run of this release may take a costly map with such an array for edited.
