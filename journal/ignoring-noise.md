# Ignoring noise

## The problem

Most refetched pages differ only in tokens that nobody sees. A day of such pages cost [more than the rerun](noisy-day.md) that we replace, and wrote every byte.
Only the job knows which bytes matter, so an input may now declare a function, `Input.readAs`, whose result is all that the job sees.

## What to keep

| option | for | against |
| --- | --- | --- |
| Store only the function's result | A prototype's day cost 0.53 of `d0316ed3`, and wrote under 2% of its bytes. Markers need no change | `verify` cannot cover the parser, a new parser has no pages to read, and exports give results |
| Also keep each upload's gzip for a day | Almost no CPU | It writes 0.22 of the bytes, and lacks the pages that were not refetched |
| **Keep the raw page of each real change** | `verify` and full runs cover the parser. Under one function, the tables equal a rerun's | Another function reads an earlier fetch |

We chose the third. The prototype's write-up had rejected it, since a new parser would silently differ from a rerun. So that change is never silent: it takes `deploy --reread`, and drops the validators, or revisits would confirm the earlier page for ever.
We have not measured the first and the third side by side. By the profile, storing the raw pages is under 2% of a noisy day and about 30% of a build, and the prototype's store took 0.42 of the disk.

## Decisions

- **A noise marker has the kept record's fingerprint,** so runs and clean-up treat it as any marker. Quarantines and revisits go by [the line that was sent](#what-was-last-sent).
- **The cutover fences the batch log.** To check the function on acceptance is not enough, since a writer may stall after the check. `qa/model/noise.pml` has that variant.
- **The function runs only in a process that can be ended.** A lone server forwards uploads to its child, and has it parse the inbox too. For lines that a server parses by itself, such as a source's, it sends the child or an ingest process only those whose bytes have changed. Parsing tasks have no fingerprints, so a cluster without ingest processes keeps all lines whole.
- **A changed page is parsed twice,** by its upload and by the run, for 1% of a noisy day. A lone server once kept the upload's result, which [gave wrong rows](bugs/an-uploads-result-serves-another-job-or-input.md).
- **`webindex` declares `Extract`,** and not its parsed page, since real sites put tokens in the fragments of their links.

## What was last sent

Quarantines and revisits ask whether a line has the same bytes as the one before. At first they compared with the kept record, and a noise marker only ended any quarantine. So whether A' had become a marker of A, which depends on a cache, could change a table:

- A was kept, A' came, and the page was quarantined. After a marker, A stayed out and A' came back. After a whole line it was the reverse.
- A' came as JSON after an archive's A. After a marker, a revisit of A matched, and its date kept out a late response.

We had listed both as harmless, since each outcome was true to some line. The random test could not find them: no two of its fetches had the same bytes, and all were archives.

| option | why not, or why |
| --- | --- |
| Any line ends a quarantine | An unchanged poison page would stop the runs at each refetch |
| A flag that the kept record is not the last line | A' would still come back |
| A dummy validator on every line | It mends only the revisits, and a stamped line cannot stay in its upload's file |
| Refuse JSON beside archives | An export is JSON, and a crawl follows it |
| **The key's stamp remembers the fingerprint that was sent** (`StandIn`) | Chosen. `KeyOrder` then computes just what it would from whole lines, and only noise markers change |

It costs a row of the order set for each noisy JSON line, as each archive's record already did, and a lookup for each line once that set has rows.
A repeat of A' now replaces the quarantined A and stays out. So a quarantine by key names both fingerprints, and `release --all` names none. Only a fingerprint that an operator types still names the stored record.

## Another Java

At first a new Java counted as no change. But a function may depend on Java's Unicode tables or its URL parser, [as ours did](other-javas.md), and would then read an earlier fetch just as a new parser does.

To put Java's version in the function's hash would record the Java of whoever deploys, and servers change theirs without a deployment. So each version records the platform on which its function ran, and a run on another is refused until a deployment consents.
The platform also has a number for the API's own classes, which no function's hash covers. It is raised by hand. The state format would be too coarse: most releases raise it, and each consent costs a crawl without revisits.

The hash of a function follows its code only while that uses no reflection and no resources. The parser of `webindex` uses both, so any change to its jars needs consent. The fault campaign showed this, since all its deployments were refused.

## What it costs

Each figure is a share of `d0316ed3`'s core-seconds, for 8,000 generated web pages on 8 cores. Both servers took each batch in turn and had equal digests, and four such pairs ran side by side on a quiet machine. A cell lists all three rounds.

| load | at first (`2bffccfc8`) | now (`2b8266ade`) | core-seconds now | must |
| --- | --- | --- | --- | --- |
| a noisy tick of 2,000 pages | 0.71, 0.72, 0.70 | 0.59, 0.59, 0.64 | 2.78, 2.66, 3.17 | 0.6 |
| a noisy tick of 333 pages | 0.69, 0.67, 0.69 | 0.64, 0.63, 0.61 | 0.65, 0.60, 0.67 | 0.65 |
| the bytes that either writes | 0.025 | 0.023 to 0.026 | | 0.06 |
| a realistic tick | 0.80, 0.83, 0.82 | 0.74, 0.75, 0.77 | 3.21, 2.97, 3.34 | 0.75 |
| a tick of `noisy:50` | | 0.79, 0.85, 0.84 | 5.21, 4.84, 5.41 | |
| DuckDB's rerun of 4 ticks' pages | | | 19.2, 17.3, 19.3 | |

**The second column also had longer to warm up:** 8 large ticks against 4, and 12 before the realistic ones. Those 8 themselves had shares of 0.67 to 0.70, against 0.77 to 0.84 for the first 4 before. So a part of the gain is the compilers', who work in two JVMs now.
The medians just meet the musts, and all goals but that for the bytes are missed. Peak memory is 1.07 to 1.27 times the old server's, which misses its limit of 1.1.

`noisy:50` really changes 41% of its pages, and the usual tick 1.6%. The two give 1.3 to 1.5 ms for a noisy fetch and 4.0 to 4.4 ms for a changed one, and a day costs as much as the rerun at 31 to 34% changed. With the later rerun's 2 ms a page, that is 20%. An equal fetch costs 0.7 ms in a quiet recrawl, and about 1.2 ms among noisy ones, where lines are not recognized.

On 8,000 copies of 390 pages saved from the open web, one round at `40023d123` on a crowded machine gave 0.69 for noisy ticks and 0.87 for realistic ones. Its tables equalled those of a rerun in which jsoup parsed every page.

### Again, and on 8 workers

These are three rounds at `15a633d92`, which has `StandIn`, on 32 otherwise idle cores of an AMD EPYC. The four pairs of servers ran side by side, as above.

| load | share | core-seconds | must |
| --- | --- | --- | --- |
| a noisy tick of 2,000 pages | 0.66, 0.60, 0.63 | 2.62, 2.86, 2.53 | 0.6, missed |
| a noisy tick of 333 pages | 0.64, 0.61, 0.61 | 0.57, 0.53, 0.52 | 0.65 |
| the bytes that either writes | 0.022 to 0.028 | | 0.06 |
| a realistic tick | 0.73, 0.70, 0.75 | 3.10, 3.01, 2.84 | 0.75 |
| a noisy tick that keeps every byte | 0.90, 0.90, 0.93 | 3.84, 4.14, 3.49 | 0.85, missed |
| DuckDB's rerun | | 15.9, 14.6, 15.8 | |

The ranges overlap the earlier ones, so they show no cost of `StandIn`, though we did not time it alone. DuckDB was a sixth cheaper this time, which raised a day's cost in reruns.

`qa/benchmarks/run recrawl --pages 12000 --seed 4801 --loads cosmeticx6` then sent 2 GB a crawl to 8 local workers. The two commits alternated. Each ran JSON Lines and WARC side by side, on 16 cores each. A cell is the mean of the last two crawls.

| | `d0316ed3` | with the noise ignored | share | must |
| --- | --- | --- | --- | --- |
| core-seconds a GB, JSON Lines | cut short, 34.5, 31.9 | 15.3, 13.7, 12.1 | 0.40, 0.38 | 0.55 |
| core-seconds a GB, WARC | cut short, 36.8, 33.9 | 16.5, 14.4, 14.7 | 0.39, 0.43 | 0.55 |
| bytes that DataNodes write for each byte of the pages | 0.65 to 0.67 | 0.031 to 0.042 | 0.05 to 0.06 | 0.12 |

The old commit's first round met our limit of 230 s. Its last whole crawls cost 42.5 and 54.2, against 14.8 and 17.8 for the same crawls of the new one. All runs that ended had equal digests.
One WARC crawl read 4.3, with minus 10 for the Spark workers, and counts above without that role. Spark's application ends a minute after the build, and the meter probably lost an executor's times as it exited.

## Following the profile

Alone in a loop, gunzip takes 1.1 to 1.2 ns a byte, JSON 0.6 to 0.7 and the function 1.9. That is 3.7, or 0.27 of the old server. At first we spent 10, so more than half was around those loops.
The shares below are of a noisy tick's profile on a crowded machine. We timed the changes only together.

| change | what it removes |
| --- | --- |
| The function is called on the thread that has read the line. A call that cannot be stopped now fails the upload, whose retry asks for whole lines | about 4%: two wake-ups for each 512 KB, and rows that moved between the cores' caches |
| Chunks of 6 MiB for 2. While uploads keep the cores busy, each parses its own chunks into one part | about 5%: a new reader, checks, buffers and part for every nine pages |
| A lone server forwards pieces of up to 512 KB to its child, and fills them | under 2%. The copies remain, at 3 to 4% |
| A page's text stays in UTF-8 | 14% of the function on saved pages, and 7% on generated ones |
| Links with a plain scheme such as `sms:` are dropped unresolved | up to 5% of the function on saved pages: Java searched the class path for each |
| An ingest process on one core starts with its whole heap | 10% of such a process on WARC was full collections, since a chunk overflowed the survivor space |

**What failed.** Gunzip gained nothing from a shorter first copy, from two literals a turn, or even from `Unsafe`: each symbol waits for the one before, and the bounds checks hide behind that. Unescaping JSON by 16 bytes gained a tenth of its loop at best, and needs more padding than kept files have.
Our first sign of busy cores was that every turn was taken, which almost never held. And keeping the text in UTF-8 silently ended the early cutoff for a job that keeps every byte, since `Utf8` had no image. Only the benchmark showed it, with a share of 1.05, and a test now does.

What is left, besides the three loops: the compilers 13%, the run 10%, and HTTP and forwarding 10%. The goal of 0.4 needs a cheaper function, as by the prototype's sketches, and a native gunzip.
