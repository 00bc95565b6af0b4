# A lasting verdict needs evidence

**The problem.** Independent trials found a dozen ways in which a machine's trouble became a fact about something else: a failure row, a quarantine, a final refusal, a failed deployment, a deleted file.
Each place that judged listed the failures that it would forgive, and blamed the rest. `BAD_USAGE` meant a wrong request, a wrong job, or a wrong setting of one process.

**The rule.** A verdict has a type, which only the code that holds the evidence throws. All else is `UNAVAILABLE`.

| verdict | carried by | judged in |
| --- | --- | --- |
| a request is refused for good | `BatchRefusedException` | `Attempt` |
| a record is poison, a failure row or a skipped page | the job's exception, unless a fault was noted | `TaskSupervisor`, `InputChecks` |
| a deployment fails | `UnfitJobException`, a code that blames the job, or a failed audit | `DeploymentRunner` |
| a file is lost | a code that blames the data | `Damage` |

`Attempt` also turns an untyped caller's error into `UNAVAILABLE`. To pass it on unrecorded would be worse than before: the sender would see 400, and a late copy could still be accepted.

## How to tell a full disk from a bad record

| option | outcome |
| --- | --- |
| Any `IOException` among the causes is the machine's | Rejected. Parsers throw those for bad data, so one bad record would stop all runs. |
| Look for "No space left" among the causes | Rejected. A job may drop the cause, or return a default. And a record's text may be in a message. |
| Look at the disk after a failure | Rejected. By then the job's `finally` has freed the room. |
| Wrap every native write of the JDK | Rejected. There are dozens, and they differ between versions of Java. |
| Hook the constructors of three exceptions | Chosen. The reason must be exactly one of the system's, the maker a class of the JDK's I/O, and the caller a job. |

A noted fault taints the job's classes, as a refusal by the guard does, so nothing half-written is used again. Writes to the console are exempt: a closed terminal gives `Input/output error` for ever, and changes no result.
`File.mkdir` throws nothing, so the guard first makes a folder of its own.

**Not seen:** writes by native code; a failed `File.renameTo`; a cleaner that deletes only a file which the job made after `define`. To expect such files would stop for good any job whose native library deletes them.
The system's messages must be in English, which the start script sees to.

## Who filled the heap

The first idea was to blame a record only if its thread had allocated much of the heap. But a request for one huge array allocates nothing, and is the plainest poison.
So `HeapUse` asks the opposite: can the other threads have filled it? Their garbage counts too, so on a busy server a record that allocated more than all of them is blamed as well.

## A wrong guess

Adding `UncheckedIOException` to the retry strategy of S3's SDK changed nothing: the request was still made once. A loop of our own around the client would have repeated the deletes that must be sent only once,
and hidden the count of attempts by which a put knows that it may have landed. An interceptor that throws `RetryableException` keeps both.
