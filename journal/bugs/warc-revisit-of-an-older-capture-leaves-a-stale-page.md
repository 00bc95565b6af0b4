# A revisit of an earlier fetch left a stale page

**Found by** an independent trial of the clients and connectors.

**How it showed.** A page went from A to B and back to A. The crawler wrote a revisit of the first fetch, which was taken for "unchanged", so B stayed.

**Cause.** Only the URL that a revisit refers to was looked at, and not its payload.

**Fix.** `LastCaptures` keeps the digest of each URL's last fetch in a file. A revisit with another counts like one of another URL, so the batch needs `--skip-revisits`, unless a later record puts the page right.

Across files and batches it took [another fix](warc-revisit-of-an-earlier-batch-leaves-a-stale-page.md).

**Test.** `WarcTest.aRevisitOfAnEarlierCaptureThanTheLastIsRefused`. The script allowed a refusal but then found no table, so it now sends the page A first, and demands A at the end.

**Cost.** Up to 4 MiB for each file that is being read, and two hashes for each record. Not measured.
