# A job's own delete is taken for the machine's fault

**Found by** an independent trial of the fixes for a machine's faults.

**How it showed.** A job deleted a scratch file through a `SecureDirectoryStream`, and every run failed as `UNAVAILABLE`.

**Cause.** Such a stream names files by a descriptor, which no hook saw. A delete through a link to the folder was missed too.

**Fix.** The stream has hooks, and files go by their real folder.

**Test.** `MachineFaultsTest.aJobsOwnDeleteIsNoFault`.

**Cost.** The guard reads two private fields of the JDK.
