# `log` refused a table's key after a deployment had changed it

**Found by** an independent trial of the core.

**How it showed.** A deployment added a field to a key. `log` and `changes` then refused the keys that `get` took.

**Cause.** They parsed the key for the old layout too.

**Fix.** A key that does not fit a layout has no rows there. `changes` refuses one that fits neither, and `log` one that the newest version would.

**Test.** `ManyVersionsTest.aKeyThatFitsOnlyTheNewLayoutHasNoRowsInTheOld`.

**Cost.** None.
