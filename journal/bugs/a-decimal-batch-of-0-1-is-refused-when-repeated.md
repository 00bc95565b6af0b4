# A batch of 0.1 with trailing zeros is refused when it is repeated (open)

**Found by** an independent trial of the fixes to sending data.

**How it showed.** Release 0.1 accepted `5.50`. After the upgrade the same file was "other content".

**Cause.** 0.1 hashed decimals without their scales, and a receipt does not say which release made it.

**Fix.** None but the message, which warns against a new id for the same files. To also compare without scales would call `5.50` a duplicate of a `5.5` that this release accepted, and so acknowledge a change that was never stored.

**Test.** The script of this name, which still fails.

**Cost.** None.
