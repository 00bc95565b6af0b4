# Leads

What independent trials suspected, and had no time to show. None has a script yet. "Read" means that it comes from reading the code; "seen" that it happened once, by hand.
Whoever shows one moves it to [the bugs](bugs/README.md), or to [the known issues](../README.md#known-issues).

## Sending data

- Seen: a `PUT` with a body but no length, as in HTTP/1.0, is accepted as an empty batch and spends its id. The id `zz/` is taken for `zz`.
- Seen: a WARC response with status 200, no body and no length empties its page. The request's method is never looked at, so the answer to a `HEAD` would replace a page.
- Seen: a Brotli or small zstd page with `WARC-Truncated: length` is nearly always skipped and counted, not read as far as it goes.
- Seen: a cut inside a WARC header's value is accepted if `WARC-Type` comes later in that header.
- Seen: three of 4,133 flipped bits in Parquet files changed what was accepted. Nobody looked at whether those pages had checksums.
- Seen: folders named `Deleted=true/` and `v=NULL/` are ignored.
- Read: a chunked body whose very first header is garbled passes as text, with its framing.
- Read: Parquet files of one layout that were joined by `cat` give only the first one's rows.
- Read: a writer that keeps only a memory map of an inbox file is not seen.
- Read: the Java client sends an unpaired surrogate in a key or an id as `?`.
- Read: a firewall that silently forgets one connection to a living server leaves the client waiting.

## Reading

- Read: the client's temporary file of `changes` has no checksum.
- Seen: an export replaces a dangling link at `DIR/TABLE`.
- Read: `export --input` after a deployment with a stricter check cannot be submitted to that job.
- Seen: `changes --from 0` is `EXPIRED` once clean-up has passed version 0, although that version is empty.

## Operating

- Read: the runbook's restore serves the copy before the lost batches are sent again, so a producer that is still running can get a newer batch in before them.
- Read: to copy a damaged file from a backup is unsafe for an entry of a log, since a backup has entries of its own.
- Seen: a backup to a slow disk does not end under five rollbacks a second.
- Read: with no old job to continue, a new job that fails is never marked `failed`.
- Read: a pin through a server whose clock is slow lapses at once.
- Not tried: a quarantine without a fingerprint over a long backlog; a costly map whose service always refuses one value; a run without the shuffle plug-in on very slow links.

## The cluster

- Read: an inbox name that is used again may be read by an executor from a deposed NameNode. It held in four tries.
- Read: a store whose folder inherits an erasure-coding policy.
- Read: a server that is elected again while its last term still starts Spark may leak a `SparkContext`.
- Read: the servers' status in ZooKeeper is not signed, and a stranger who made the election's folder first could hold the lead.
- Read: a record may be kept as a difference from a base that only a worker's cache still has.
- Read: the executors' default cache is readable by other users, and `bytes_written` may let a writer read kept input piece by piece.

## Unexplained

- One run found 164,999 changed pages of 165,000. The map's row count differed by 9% across the redesign. One fault campaign failed `ONCE`, and was not repeated.
- The switch to a full run may be missed on fan-out, in a job that has only grown by small batches.

## Never tried

YARN and a real Spark installation under faults; TLS; the console in a browser; the upgrade of a cluster.
