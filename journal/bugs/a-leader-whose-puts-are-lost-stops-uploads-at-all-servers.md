# A leader whose puts were lost stopped uploads at all servers

**Found by** an independent trial of the store's protocol.

**How it showed.** The leader could list, but its puts got no answer. It kept the lead, and a sound server handed it every upload.

**Cause.** A leader proved its storage by listing and deleting alone.

**Fix.** A leader that has been busy for 5 s tests its writes to the store and to its temporary folder (`WriteProbe`). While one is 15 s overdue, it answers no challenge. A follower takes over once a write of its own has been answered. The batch was published after 28 s.

**Test.** `StoreElectionIT.aLeaderWhoseWritesHangGivesWayThoughItCanList`.

**Cost.** A put and a delete every 5 s while a leader with followers is busy. A leader that is heard, but lacks the storage, is replaced a quarter of a second later.
