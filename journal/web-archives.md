# Web archives: decoding, and what a snapshot may delete

**Partly replaced** by [A URL's page is what its latest definite fetch says](latest-fetch.md).

An independent review submitted WARC files that real servers and crawlers write. Pages in Brotli, after a 100 or 103, or in `gzip, gzip` were skipped.
Pages with a late `<meta>`, or with a label such as `gb2312`, were garbled. And a snapshot deleted every page whose record it had skipped,
including those that the crawler had just found unchanged. [The rules that came of it](../docs/guides/web-archives.md) are in the docs.

## A snapshot with a 304 is refused

| option | why, or why not |
| --- | --- |
| copy the kept page into the batch | wrong: another batch may replace the page before this one reaches the log |
| log a "keep" for the key, and resolve it in the run | right, and the most useful. But it is a third kind of line, beside upserts and deletes, which all that reads a batch must learn, and older releases could not read the log |
| **refuse the snapshot, and say why** | right, and no stored format changes. The same files work as a batch of changes, since a 404 deletes its page there |

We built only the last. Its price is that a crawl with conditional requests cannot be a snapshot, so pages that the crawler merely stops visiting need explicit deletes.

A 304 was not the only skipped record that deleted a live page: so did a 503, a rate limit, and a body that was cut short or could not be decoded. Nearly every large crawl has
some of those, so to refuse them outright would rule out WARC snapshots altogether. They need `--confirm`, as other doubtful deletions do.
We only count them, with one example, and do not check whether the store has their pages: that would take a list of URLs without a bound, in receipts too.

A snapshot reuses the files that the last one parsed. That would have carried both the old decoding and an old confirmation forward. So a WARC file's hash now includes
the reader's revision, and a file with such records is always parsed again.

## Which character set a label means

We had Chromium 156 decode every valid sequence of one or two bytes above ASCII in 32 encodings, 79,992 in all, and compared Java 17's candidates.

| encoding | sequences | Java's set of that name gets wrong | we use | which gets wrong |
| --- | --- | --- | --- | --- |
| GBK | 23,941 | 102 | `GB18030` | 2, no letters |
| Big5 | 18,594 | 5,149 | `x-MS950-HKSCS` | 127, of which 89 are letters; [since corrected](bugs/warc-page-is-decoded-unlike-a-browser.md) |
| EUC-JP | 7,399 | 464 | `x-eucJP-Open` | 9, no letters |
| Shift_JIS | 9,668 | 2,733 | `windows-31j` | 1, a control character |
| EUC-KR | 17,048 | 8,822 | `x-windows-949` | none |

Java lacks ISO-8859-10 and ISO-8859-14, so we carry their tables, and we mend two letters of KOI8-U. In the other single-byte encodings 88 bytes differ, none of them a letter:
all but two are control characters that Java makes U+FFFD. To be exact we would have to ship the standard's index files.

The `<meta>` is found by a small scanner of our own. To use jsoup for it would put an HTML parser into the engine, and build a tree for every page that names no encoding.
We tried jsoup's `StreamParser`: it missed a `<meta>` in an early script or in a frameset, and took 2.9 times as long on 248 real pages that named no encoding.
The scanner makes one pass: eight hostile pages of 32 MiB took from 0.1 to 1.0 s each. Like the HTML Standard it obeys a `<meta>` anywhere in the page.

## Where being strict lost pages

A second independent review sent 34 sloppy responses through the old reader and the new one. The new one skipped four that the old one had read, and garbled four more.

- **Truncated pages.** We had skipped all records marked `WARC-Truncated`. But a crawler with a size limit cuts a long page on every visit, so that page would never be indexed,
  and a confirmed snapshot would delete it. Such a page is now read as far as it goes, even inside a chunk or a gzip stream. One that a timeout or a broken connection cut is still
  skipped: the next visit may get all of it, and until then the kept page is better than half of the new one.
- **Declarations that the standard ignores,** such as `charset=MS949` or `<meta charset=koi8-r/>`. Browsers can afford to ignore them because they then guess from the text.
  We ship no such detector, so we obey them, but only if the page is mostly not UTF-8. With no hint at all such a page is windows-1252; as UTF-8 it lost every accented letter.
- **A `Content-Length` below the stored body's size** cut the page without a word, in the old reader too. The record's own length now wins.

The same review sent four responses whose HTTP headers had millions of short fields. With a heap of 2 GB, neither reader had finished after 25 s. A header may now have 256 KiB, as in Chromium.

## Files that looked whole

A `.gz` of no bytes was accepted as a file without lines. So were an empty `.zst` and `.warc`, and an empty request that said `Content-Encoding: gzip`.
While looking for more, we found that `submit SERVER <(zcat pages.gz)` sent an empty batch and succeeded, because Java's HTTP client takes a pipe's size for its length. All are refused now.

Gzip headers are now checked too, but only on the way in. A run reads accepted archives again, and a pending batch of an older release must not fail every run.

**What failed.** Our first reader of interim responses handed jwarc's header parser a buffer that wrapped the record, and it spun for ever on an empty one.
The test that cuts an archive at every byte found that. A test of 5,000 garbled responses now guards it as well.
