# The console said "Cancelled" of a run that had published

**Found by** an independent trial of the clients and connectors.

**How it showed.** "Cancel run" was clicked after the run had ended, and before the page's next poll. The console said that the batches stay pending.

**Cause.** The server answers with a list of what it stopped, and an empty list is true in JavaScript.

**Fix.** The console reads the list, and speaks of pending batches only if a run is in it.

**Test.** `ConsoleIT.aClickThatComesAfterTheRunIsNotSaidToHaveCancelledIt`, and the script of this name.

**Cost.** None.
