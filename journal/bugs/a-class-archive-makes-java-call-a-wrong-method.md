# A class archive made Java crash, or call a wrong method

**Found by** CI, once. 0.4.0 has the same archives.

**How it showed.** A `submit` of `GeneratedCrawlsIT` exited with 134: `terminator entry missing`, in `klassItable::initialize_itable`.

**Cause.** A race in the JVM between linking an archived class and loading its subclass, once the guard has redefined any class. With an interface it crashes. With a class it can silently leave a wrong method in the table.
[The decision's page](../class-archives.md) has the program that shows both.

**Fix.** The start script and the launcher make no archive, and the guard refuses a JVM that was given one. The changelog says which stores to `verify`.

**Test.** `HookInstallerTest.aJvmWithAnArchiveOfClassesIsRefused`. Through that refusal, every test of a real command fails if the script gets an archive again. The two tests of the archives went with them.

**Cost.** Up to a second for each command in a source tree, which is a quarter on a small store, and a slower start of executors on over five machines.
