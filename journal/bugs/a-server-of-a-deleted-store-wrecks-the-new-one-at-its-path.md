# A server of a deleted store wrecks the new one at its path

**Found by** an independent trial of the store's protocol.

**How it showed.** It called a new batch a duplicate, and deleted kept input.

**Cause.** A process knew entries only by number.

**Fix.** `IdentityGuard` stops it for good. See [the design](../store-identity.md).

**Test.** `IdentityTest`.

**Cost.** Two more looks at a file for each commit.
