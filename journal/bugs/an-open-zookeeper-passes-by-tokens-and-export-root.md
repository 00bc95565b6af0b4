# An open ZooKeeper passed by the tokens

**Found by** a review of the known limits, and shown by an independent trial of them.

**How it showed.** Someone with no token wrote requests into ZooKeeper. The leader exported the kept input to a folder of their choice, and accepted a file from outside the inbox.

**Cause.** The election was open unless a secret was set, and the leader trusted what it found there.

**Fix.** The election's password now derives from the store's own secret, so it is always closed. Requests and replies are signed too, since a stranger may make the folder before the servers do.

**Test.** `ElectionPlaceTest.strangersAreShutOutWithoutASecretAndAfterEachChangeOfIt` and `aStrangerWhoMadeTheFolderCannotGiveOrders`.

**Cost.** The election has a new name, and its requests a new form. Servers of this release and of an earlier one elect a leader each, so stop them all to upgrade. The store lets only one of two leaders publish a version, but on Spark they would end each other's applications.
