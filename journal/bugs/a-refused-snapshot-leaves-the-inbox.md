# A refused snapshot left the inbox

**Found by** an independent trial of the clients.

**How it showed.** A snapshot in the inbox passed its guard, and its folder was taken. Another producer's batch came before the commit, so the guard was asked again, and refused. The folder was no longer in the inbox.

**Cause.** The files must be moved before the commit, and the verdict is final only at the commit.

**Fix.** The try moves the files back. Alone, that would lose data: another try under that id, as one with `--confirm`, may have found the files where they are, and would commit a batch whose files are back in the inbox.
So the two race to create one file, `fate`, in the upload. If the other try wins, the files stay, and the refusal says where. If the refused one wins, the other looks for the files again. A file goes back by a link, since a rename would replace a new file of that name. An independent review found that the other try could take the file between the link and the unlink, which left a second name of an accepted file in the inbox. That link is now removed.

| option, not built | why not |
| --- | --- |
| enter the return in the batch log, as clean-up does | That fence fails all other uploads in progress, and a fence for one upload changes the commit protocol. |
| copy a snapshot, and take its files after the commit | The largest batches would lose what the inbox is for. |

**Tests.** `InboxRetryTest.aSnapshotThatIsRefusedAtItsCommitIsBackInTheInbox`, and the two after it.

**Cost.** About 120 lines, and one more write for a retry that finds taken files.
