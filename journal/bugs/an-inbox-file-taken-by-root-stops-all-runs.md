# An inbox file that root submitted stopped all runs

**Found by** an independent trial of the fixes to the store on a disk.

**How it showed.** Root submitted a file of mode 600. The store's own user could then neither run nor make a backup.

**Cause.** The file was moved into the store, and stayed root's.

**Fix.** In another user's store, root copies what is not that user's, and leaves it in the inbox.

**Test.** `InboxLeftoversTest.rootCopiesItsFilesIntoAnotherUsersStore`, which needs root.

**Cost.** The copy. Not measured.
