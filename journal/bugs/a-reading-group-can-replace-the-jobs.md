# A group that may only read a store could replace its jobs

**Found by** an independent trial of the operator's tools.

**How it showed.** A member renamed `logs` and `jobs`, and made folders of its own.

**Cause.** The store's folder had the mode 770, by which a shared store was known. Under `umask 002`, all that lay inside was writable too.

**Fix.** The folder gets 750 once the inbox has 770. In such a store, new files and folders lose the group's right to write, whatever the umask. The upgrade narrows the folder, and the changelog has the step for the rest.

**Test.** `PrivacyTest` in `store`, and `GroupModesTest` in `cli`.
