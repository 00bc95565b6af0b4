# Class archives and the guard

**The decision.** A JVM that has the guard has no archive of our classes, and the guard refuses a JVM that was given one. The JDK's own archive stays.

**The problem.** Commands in a source tree, and executors on over five machines, started from such an archive. It crashed Java in four ways, and we stepped around each one:

| crash | what we did |
| --- | --- |
| [An archived lambda of `JobLoader`](modules.md) | Kept lambdas out of its nested classes |
| [Generated `Species` classes](wide-ingest.md#a-crash-that-the-trial-found) | Left them out |
| Every executor of a rehearsal, in `klassVtable::update_inherited_vtable` | Left out classes compiled for Java 5, which an archive holds unlinked |
| [A lambda of `ProcessImpl`](bugs/submit-crashes-on-its-class-archive.md) | Kept JNA from starting a process |

Each time we guessed that the archive was otherwise sound. [The fifth crash](bugs/a-class-archive-makes-java-call-a-wrong-method.md) showed that it is not.

**The cause.** Once any class is redefined, as the guard does, Java rebuilds each archived class's method tables as it loads it. It reads the superclass and the interfaces for that, and takes no lock.
Linking an archived class of the class path rebuilds that class's own tables, and they are wrong for a moment. If one thread links while another loads a subclass, the subclass copies that moment.

**How we know.** A program of a dozen lines has 1,500 generated families of classes. For each, one thread links the parent after a random wait of up to 60 µs, while another loads the child. Ten runs of each, on Java 17.0.15:

| archive | `java.io.File` redefined | parent is an interface | parent is a class |
| --- | --- | --- | --- |
| dynamic, as the command's | yes | 10 crashes, at the address of ours | no crash; 31 to 80 classes call an overridden method |
| static, as the executors' | yes | 10 crashes | no crash; 28 to 72 such classes |
| dynamic | no | none | none |
| none | yes | none | none |
| the same classes on the boot class path, as the JDK's own | yes | none | none |

Java 25 does the same as 17 with the dynamic archive, in five runs of five. We have seen no wrong row from this, and have not forced the wrong call in the product itself.

| other option | why not |
| --- | --- |
| Link every archived class before the guard starts | Every command would load 4,000 classes, and one that is missed brings the fault back |
| Put our jars on the boot class path | The guard and the job's loader tell code apart by its loader |
| An archive of only the JDK's classes | Two of the four earlier crashes were in those, and they are a fifth of what our archive added. Not timed |

**The cost.** An unpacked distribution's commands never had an archive. In a source tree, `f1f3c5101` and `27cc1f92c` took turns three times on an idle machine of 32 cores, with `webindex` on 20,000 pages:

| seconds | with | without |
| --- | --- | --- |
| `status` | 0.8 to 0.9 | 1.0 to 1.2 |
| `submit` of a tick | 1.4 to 1.5 | 1.8 to 2.2 |
| its `run`, which starts two JVMs | 3.4 to 3.5 | 4.2 to 4.6 |
| all nine commands, from `init` to `verify` | 22.2 to 23.1 | 27.0 to 28.6 |
| their core-seconds | 125 to 130 | 134 to 135 |

Executors lose [a quarter off their start](cold-workers.md#an-archive-of-classes), which was 4 s after a leader's death on seven workers. All runs on 500 machines had that archive, and none was repeated without it.
In return, a worker's first start is 25 s shorter, and a source tree's first use was 20 s shorter, once.
