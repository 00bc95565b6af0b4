# A user without a name got a folder called `?`

**Found by** an independent trial of the fixes to the store and to sending data.

**How it showed.** An inbox `submit` by a user id that is not in `/etc/passwd` made `./?/.cache`. From within the batch's folder, that had the batch refused as changed.

**Cause.** JNA, which [replaced Perl](inbox-in-a-container-without-perl-loses-the-hosts-writer.md), unpacks itself under `user.home`. It also left properties behind, which jobs can read.

**Fix.** Without a home it unpacks in the temporary folder. Its properties are cleared once it is loaded.

**Test.** The script, and `LocalWritersTest.askingLeavesNoPropertyBehind`.

**Cost.** None.
