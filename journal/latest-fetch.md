# A URL's page is what its latest definite fetch says

## The problem

A record of a web archive was skipped unless the store could prove it stale. An independent review reached wrong tables by plain crawling: a page that answered 301 stayed and its links
counted twice, an older fetch replaced a newer one, and four kinds of revisit left a page missing or old. The proof of staleness was a history of every payload ever sent,
those of undone batches included, and each gap in that history was another bug.

## The rule

Each fetch is a line of [an ordered input](ordered-inputs.md), with its `WARC-Date` as the value. A page is an upsert, any other definite answer a delete, and a failed fetch nothing.
A revisit or 304 is a *touch*: a line without a body, which moves the order on if it shares a *validator* with the key's latest fetch. A validator is a hash of a digest and charset, an ETag or a date.
Only the latest fetch is remembered. The process that accepts a batch plays the revisited keys through the same `KeyOrder` as a run, and names the URLs that do not match.

## Options

- **Refuse every revisit that does not match.** That refuses sound crawls: pages of formats 1 to 3 have no digest, a 304 seldom says whether it is of a page or an image, and servers behind one
  name may give different ETags. So every unmatched URL is listed, and the batch is refused only if its page is known to differ.
- **Let a revisit that cannot be compared move the order on.** If it repeats a fetch that arrives later, that fetch would lose for good.
- **Bring an earlier payload back.** That needs every body ever sent.
- **Put all touches after a batch's other lines,** so that the order of files does not matter. That breaks "the last wins" for equal dates. Only the touches that match a later line are repeated, in one more part.
  That part also carries the revisits that match format 5's digests, which runs no longer read.

A first design gave deletes no validators. Every 304 of an image would then have been listed for ever.

One check is weaker. A snapshot in JSON Lines forgets its pages' fetches, so a revisit of a page that it replaced is listed, where the history had it refused.

## Tests

`RecrawlTest` has Wget crawl a changing site five times with `--warc-dedup`, and compares the tables with a rerun, for archives in and out of order. `RevisitTest` shuffles 2,400 random fetches into batches and runs.
An independent review repeated that once on a local cluster with HDFS and two ingest processes: six crawls of 400 to 521 URLs, with about 300 revisits each, in shuffled files among which older ones came again.
After each crawl, and a new fetch of the at most six URLs that the answers listed, all tables equalled those of a new store that was given the site's pages as JSON Lines.
`ReleasedRevisitsTest` sends revisits to the stores of each release.

Five scripts could no longer test. `a-short-read-outage-hides-a-stale-revisit`, `one-failed-open-hides-a-stale-revisit`, `a-page-that-no-run-took-in-hides-a-stale-revisit` and
`an-upgrade-forgets-the-payloads-of-undone-pending-archives` needed the history, and `RevisitsAcrossPhasesTest` replaces them.
`a-refused-batch-is-accepted-by-its-first-try-once-its-pages-are-sent` no longer caught its server in the check, and `RevisitTest` shows that such a refusal is final.

## The cost

904 lines of the product came and 822 went. Another 392 went with the code that read a repeated batch as each earlier release had, which this change would have had to extend.
A page keeps up to five validators of 8 bytes, and each image or redirect now leaves a remembered delete.

These are the core-seconds of `submit` for synthetic archives in gzip, with a request before each response. The two builds ran side by side three times, on a busy machine.
The later build has other changes too, and starts more slowly.

| archive | `e6e3e644` | with this rule |
| --- | --- | --- |
| two pages, to show the start | 2.7, 2.8, 3.1 | 3.5, 3.5, 3.5 |
| 20,000 pages of 30 KB | 14.2, 15.9, 17.5 | 15.3, 15.6, 18.3 |
| 100,000 pages of 2 KB | 16.4, 17.3, 17.5 | 16.3, 17.6, 18.6 |
| their 100,000 revisits | 12.4, 12.7, 13.4 | 13.7, 14.0, 14.7 |
| 100,000 images of 2 KB, and no page | 11.3, 12.3, 12.4 | 13.8, 14.0, 15.6 |

Without the start, revisits cost about 6% more, and images 11%. Both were skipped before, and are now written as lines. What those lines cost a run was not measured.
