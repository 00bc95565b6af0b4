# A consumer could not let go of a full disk

**Found by** an independent trial of the store's protocol.

**How it showed.** A consumer's versions filled the disk. It could neither save its position nor be removed, so `clean` freed nothing.

**Cause.** Those commits did not use the reserve. And a `clean` that freed nothing left the whole reserve to the producers, since it could not refill all of it.

**Fix.** Saves and requests may borrow from the reserve while half of it is there. Whoever spends it takes back as much as fits.

**Test.** `FullDiskTest.aConsumerLetsGoOfAFullDiskEvenAfterACleanUpThatFreedNothing`.

**Cost.** None while the disk has room.
