# A class in a LinkedHashMap kept stale rows

**Found by** an independent trial of changing a job.

**How it showed.** After an edit of a class that such a map held, every step kept its state.

**Cause.** The map was read in its serial form, which hides classes, and shows a value's proxy in its place.

**Fix.** It is read by its entries, and accumulators by their fields. The serial form is left to types that hold nothing of the job's.

**Test.** `OrdinaryJavaIT.hidden`, the two cases with a `LinkedHashMap`.

**Cost.** None known.
