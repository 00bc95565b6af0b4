# Real jars for a sealed job

**Problem.** A job's jars were open files without names, and its resources had URLs of a private protocol. An independent trial showed that Spring and ClassGraph then find nothing, that a relative URL reads the wrong entry, and that Saxon is refused.

**Decision.** Each jar has a path among the machine's copies of declared files, under its checksum. URLs, code sources and `java.class.path` name that path. The file is written when the guard first sees the job use it, and again if a cleaner has taken it.

A module depends on an entry that it asks for, on a manifest if it asks a `Package`, and on a whole jar if it opens the file. The JDK keeps the jar of a URL open for all callers, so the guard also hears each `connect`. Otherwise only the first module to use the URL would depend on the jar.

The test kit shows a folder of classes as a jar. Code that takes a resource for a file then fails in the test, as it would once deployed.

These options were weighed, and not built:

| option | why not |
| --- | --- |
| register the private protocol | Libraries list only `file:` and `jar:` URLs. |
| a `URLClassLoader` over copies that always exist | Every job would write and check its jars at each load, and could lose classes to a cleaner. A read of any resource would open the file, so every module would depend on the whole jar. |
| copies in the scratch folder | A crash leaves them, and the JDK's cache would keep a descriptor for each load of the job. |
| a dependency on the manifest for each class | Each new version number would rebuild all modules. |

**Cost.** A second descriptor for each jar. The JDK keeps one more, until the process ends, for each distinct jar that a job opens by a URL's text.
