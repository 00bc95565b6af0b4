# A repeat after the upgrade was refused

**Found by** an independent trial of the documented limits.

**How it showed.** An archive with a redirect, which 0.2.0 had accepted, got 409.

**Cause.** It was read by the new rules, under which a redirect deletes.

**Fix.** For such a receipt only 404 and 410 delete, and names in JSON Lines match exactly. Files that 0.2.0 misread in other ways still get 409, with word that the batch stands.

**Since then** [a refusal](../released-stores.md#what-earlier-releases-still-cost) has replaced this.

**Cost.** None.
