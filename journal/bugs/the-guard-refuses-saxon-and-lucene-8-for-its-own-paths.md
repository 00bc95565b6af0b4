# The guard refuses Saxon and Lucene 8 for its own paths

**Found by** an independent trial of changing a job.

**How it showed.** Saxon was refused for the working folder, and Lucene 8 for the scratch folder's parent.

**Cause.** An empty class path means the working folder. The JDK finds a file's mount by way of its parents.

**Fix.** The class path has the jars. The search for a mount is not guarded, no disks are listed, and each is named `disk`. A list of the properties has `java.io.tmpdir`.

**Test.** `PlainJavaTest.aStepGetsWhatPlainJavaGives`.

**Cost.** A job that lists its properties gets a scratch folder.
