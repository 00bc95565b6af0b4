# A job that is loaded afresh cannot load its native library

**Found by** an independent attack on the fix that [loads a job afresh after a failure](exception-leaves-a-buffer-in-another-row.md).

**How it showed.** After one poison record, the run failed with "already loaded in another classloader", so automatic quarantine never finished.

**Cause.** The JVM binds a library's file to one class loader.

**Fix.** `NativeLibraries` gives every later loader a temporary copy, for `load` and `loadLibrary`.

**Test.** `SharedJvmTest.eachLoadOfAJobHasItsNativeLibrary`.

**Cost.** One copy of the file for each load of the job, until that is unloaded.
