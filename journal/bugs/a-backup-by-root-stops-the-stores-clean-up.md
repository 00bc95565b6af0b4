# A backup by root stopped the store's clean-up

**Found by** an independent trial of the operator's tools.

**How it showed.** Root's pin began a new epoch of the retention log, in whose folder the service account could never write.

**Cause.** New files and folders belonged to whoever made them.

**Fix.** Root gives what it makes in a local store to the owner of `logs/`. Two users who are not root must still share a group and a umask.

**Test.** `PlainCopyTest.whatRootWritesToAnotherUsersStoreIsThatUsers`, which needs root.

**Cost.** Two more calls for each new file, for root only.
