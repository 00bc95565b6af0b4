# A name that starts with -h submitted nothing, with exit 0

**Found by** an independent trial of the clients and connectors.

**How it showed.** `submit STORE *` printed its help if a file was called `-hQ3x.jsonl`.

**Cause.** The parser read the name as a cluster of short options, and ignores errors once help is asked for.

**Fix.** Short options cannot be clustered, so it is an unknown option.

**Test.** `MistakesTest.aNameThatStartsLikeTheOptionForHelpIsNoSuccess`.

**Cost.** None.
