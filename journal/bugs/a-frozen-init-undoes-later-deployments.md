# A frozen `init` undid later deployments

**Found by** an independent trial of the store's protocol.

**How it showed.** An `init` that slept while copying its jar replaced the whole record of deployments.

**Cause.** The first deployment was committed without a condition. A sleeping `deploy` likewise tried again over any later one.

**Fix.** Both commit only after the deployment that they found, and otherwise fail with `OUTDATED`.

**Test.** `LateCopiesTest.anInitOrADeployThatHasSleptUndoesNoLaterDeployment`.

**Cost.** Of two deployments at once, one must be repeated.
