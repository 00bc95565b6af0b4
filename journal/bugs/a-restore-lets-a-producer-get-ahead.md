# The runbook's restore let a running producer get ahead

**Found by** an independent trial of the operator's tools, by reading.

**How it showed.** The runbook served the copy before the lost batches were sent again. A producer's newer batch could get in first, and the older ones would overwrite it.

**Cause.** The order of the steps.

**Fix.** The batches are sent to the copy's folder, and only then is it served.

**Test.** None, since only the runbook changed.

**Cost.** The servers stay down for longer.
