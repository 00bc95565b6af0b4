# The launcher's takeover left connectors behind

**Found by** the author of the fix for repeated restores.

**How it showed.** A source was added after the last catch-up. The launcher opened the restored store without it, and a repeated restore then did nothing.

**Cause.** The launcher compared only batches and deployments.

**Fix.** Each catch-up records the old store's connectors. While a store follows another, a connector that a further catch-up would add, replace or remove counts as lacking. What the operator has changed on the restored store does not.

**Test.** `TakeoverTest.aSourceThatWasAddedJustBeforeTheLaunchersTakeoverComesWithARepeat`.

**Cost.** The servers wait for one more `restore` in that case.
