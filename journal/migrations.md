# Why the migrations are not in one module

**Problem.** About 110 places in the product speak of an earlier release or format. Lucene keeps such code in `backward-codecs`, and we wanted one module `upgrade` likewise, so that the rest could forget the old formats.

Reading those places gave three kinds.

| kind | examples | why it cannot move |
| --- | --- | --- |
| Decoding what is never rewritten | a decimal or a body of 0.1, a receipt of format 6, a file's mark | Entries and files are immutable, and old versions stay readable and can be rolled back to. A receipt holds only a hash of lines that are gone, so nothing could convert it. Each case is a few lines inside its decoder |
| A step that runs once | `FormatUpgrade`, `UnlabelledMaps`, a job's first time zone | `FormatUpgrade` must run inside the first commit of any process, even a reader's pin, so `store` calls it. `UnlabelledMaps` loads jobs, so it needs `lifecycle`, which depends on `store`. One module with both would close a cycle |
| State in another system | the checkpoints of the PostgreSQL and OpenSearch sinks | It needs the target's client and password, and those connectors are optional jars |

| option | verdict |
| --- | --- |
| a module above all others, which `store` finds by `ServiceLoader` | It would hold two classes, about 250 lines, and need their packages' private types. A process without the jar would write to an old store unfenced |
| a command `upgrade` that rewrites the whole store | It would remove the first kind, except receipts. But it needs twice the disk and an outage that grows with the store, and old backups could no longer be verified in place |
| **each decoder keeps its own old cases** | Chosen. `ReleasedStoresTest` opens a store of every format, and `docs/internals/format.md` lists what each one added |

None of these options was built.

**We also looked for code that only keeps old programs running, and found none worth a change.** No method is deprecated, and no option is hidden. A search for repeated passages and for methods without callers gave about 100 lines.
