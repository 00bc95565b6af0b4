# A repeat with a later fetch was refused

**Found by** an independent trial of where the fixes meet.

**How it showed.** The repeat of a batch of 0.3.0 got 409, and `restore --batches` refused its file, if a line's `_deltaforge_fetched` was later than its order field.

**Cause.** A line now has the greater of the two values. In 0.3.0 the order field counted, and the receipt hashes the values.

**Fix.** Such a repeat is read by that release's rule.

**Since then** [a refusal](../released-stores.md#what-earlier-releases-still-cost) has replaced this.

**Cost.** None.
