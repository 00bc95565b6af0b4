# Links into the inbox reversed a batch

**Found by** an independent trial of sending data.

**How it showed.** Links were named whose targets lay in the inbox. The batch was ordered by the targets, so an older line won, and the targets were deleted.

**Cause.** The last name of a path was resolved too, and files were ordered by the result.

**Fix.** A link at the end of a path stands for itself, and files are ordered by the names that were given. A relative link stays in the inbox, since a retry could not follow it once it was moved.

**Test.** `InboxLeftoversTest.linksIntoTheInboxAreOrderedByTheirOwnNamesAndLeaveTheirTargets`.

**Cost.** A link outside the inbox to something in it no longer takes that over, but copies it.
