# An empty argument submitted the current folder

**Found by** an independent trial of the clients and connectors.

**How it showed.** `submit STORE "$UNSET"` accepted every old batch in the current folder again.

**Cause.** To Java the empty path is the current folder.

**Fix.** It is refused, on a store and through a server.

**Test.** `MistakesTest.anUnsetVariableIsNotTheCurrentFolder`.

**Cost.** None.
