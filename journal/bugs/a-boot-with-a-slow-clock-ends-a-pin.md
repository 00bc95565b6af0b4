# A boot with a slow clock ended a pin

**Found by** an independent trial of the operator's tools.

**How it showed.** A local store's machine came back two days behind, published a few versions, and had its clock put right. Clean-up then deleted a version that was pinned for a day a minute earlier.

**Cause.** The cleaner took the lease for [a fast clock's](a-pin-under-a-fast-clock-stops-clean-up.md), and replaced its end. [The guard against that](a-cleaner-with-a-slow-clock-shortens-pins.md) asks the storage, whose clock was the same.

**Fix.** A lease keeps its own end. The earlier one is saved beside it, and counts only while the lease still ends further off than its length. A pin that was taken under the slow clock [counts anew](a-boot-with-a-slow-clock-drops-a-consumers-unread-changes.md).

**Test.** `ClockSetbackTest`, the three tests of pins.

**Cost.** A fast clock's pin may last twice its length.
