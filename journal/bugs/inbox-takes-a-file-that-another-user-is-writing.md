# The inbox took a file that another user was writing

**Found by** an independent trial of the known losses.

**How it showed.** Lines that the producer appended were nowhere after clean-up, and a rewrite destroyed the accepted batch.

**Cause.** A process that could not be inspected counted as one that does not write.

**Fix.** `Storage.mayHaveUnseenWriters` names the files that a user with hidden processes may write to, and all on shared file systems or without Linux. Such a path is copied and stays in the inbox.

For hidden processes of the submitter's own user, and of root, see [the later find](inbox-in-a-container-loses-the-hosts-writer.md).

**Test.** `InboxLeftoversTest.aFileWhoseWritersCannotBeSeenIsCopiedAndStays`, and `LocalWritersTest`.

**Cost.** With a producer of another user, bodies are copied and the producer must delete its files. Not measured.
