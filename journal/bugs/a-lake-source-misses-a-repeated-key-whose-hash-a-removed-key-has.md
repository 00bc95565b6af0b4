# A lake source missed a repeated key whose hash a removed key had

**Found by** an independent trial of earlier leads.

**How it showed.** A key got a second row without stopping the source. Deleting the older row then removed the key from the input.

**Cause.** An added key counted as moved if a removed one had its 64-bit hash. Finding two such keys took two minutes.

**Fix.** `KeySlots` holds 128 bits, under a random seed.

**Test.** `IcebergSourceIT.keysWhoseShortHashesAreEqualHideNoRepeat`, `KeySlotsTest`.

**Cost.** 24 bytes for each key of a share, as before at the peak.
