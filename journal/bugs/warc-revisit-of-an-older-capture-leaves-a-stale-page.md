# A revisit of an earlier fetch left a stale page

**Found by** an independent trial of the clients and connectors.

**How it showed.** A page went from A to B and back to A. The crawler wrote a revisit of the first fetch, which was taken for "unchanged", so B stayed.

**Cause.** Only the URL that a revisit refers to was looked at, and not its payload.

**Fix.** `LastCaptures` keeps the digest of each URL's last fetch in a file. A revisit with another counts like one of another URL, so the batch needs `--skip-revisits`, unless a later record puts the page right.

**Still open** across files and batches, as `warc-revisit-of-an-earlier-batch-leaves-a-stale-page` shows. The store has only a page's decoded text, and the digest is of the bytes as they were sent, which gzip makes impossible to rebuild. Three ways were weighed and lost. To hash the kept page works only for uncompressed UTF-8, reads nearly the whole input for each recrawl, and refuses the revisits of pages that the store never had. To refuse every revisit refuses sound crawls. To keep the digests needs a new table beside each input, which runs, rollbacks and backups would have to carry; that is the fix that is left.

**Test.** `WarcTest.aRevisitOfAnEarlierCaptureThanTheLastIsRefused`. The script allowed a refusal but then found no table, so it now sends the page A first, and demands A at the end.

**Cost.** Up to 4 MiB for each file that is being read, and two hashes for each record. Not measured.
