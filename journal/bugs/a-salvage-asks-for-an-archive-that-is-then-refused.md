# A salvage asked for an archive that was then refused

**Found by** an independent trial of the operator's tools.

**How it showed.** A step said to send a pending archive again. The new store refused it, for a revisit that the old one had confirmed.

**Cause.** Salvaged records are lines, which have no digest or `ETag`, so they confirm no revisit.

**Fix.** The step says to add `--skip-revisits` and to fetch the listed URLs, and the manual says so for later crawls. The pages stay right meanwhile, since the old store had confirmed them. To carry the validators would take a new field in every line.

**Test.** `RecrawlTest.aSalvageOffersNoBatchAsWholeThatLacksItsRevisits`, which checks only the step's words.

**Cost.** One full fetch of each salvaged page that is revisited.
