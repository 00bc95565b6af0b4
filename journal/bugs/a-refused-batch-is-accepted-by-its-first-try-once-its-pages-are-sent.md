# A refused batch is accepted by its first try once its pages are sent (open)

**Found by** an independent trial of the check of revisits.

**How it shows, and why.** A server is frozen with a batch that another server refuses for a stale revisit. The crawler sends those pages, the check holds again, and the first server wakes and commits the batch over newer pages. The check stays, since a stale page needed no fault.

**Fix.** None has been tried yet. A try that wakes should be refused if any batch since its first check has touched its revisits, or a refusal should fence its id.

**Test.** The script of this name, which is expected to fail.
