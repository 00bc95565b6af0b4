# A long name in the inbox was never taken, or never returned

**Found by** an independent trial of the clients and connectors.

**How it showed.** A name of over 210 bytes failed every `submit`, and one of over 171 stayed in `uploads/`.

**Cause.** The store puts prefixes before the name, and a name has at most 255 bytes.

**Fix.** Only the last 140 bytes of the name are kept.

**Test.** `InboxLeftoversTest.theLongestNamesAreTakenAndReturned`. `aFolderThatCannotGoBackDoesNotStopCleanUp` relied on the bug, and now makes its long name by hand.

**Cost.** None.
