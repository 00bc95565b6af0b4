# A link in the inbox showed a file that its maker could not read

**Found by** an independent trial of the known holes.

**How it showed.** A producer with the write token linked to a private file, had it taken over, and read it from the tables.

**Cause.** The route checked the text of the path, and links were then followed with the server's rights.

**Fix.** A server's takeover refuses links, and opens each name from the folder before it without following any, so one that is swapped in later fails too. `submit` on the store still follows links. A hard link is left to the kernel's `fs.protected_hardlinks`.

**Test.** `BatchesTest.aTakeoverFollowsNoLink`, and `InboxRetryTest.aLinkThatIsSwappedInAfterATakeoversCheckIsNotFollowed`.

**Cost.** Links can no longer be taken over through a server.
