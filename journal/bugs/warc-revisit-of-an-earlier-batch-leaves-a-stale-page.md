# A revisit of a fetch in an earlier batch left a stale page

**Found by** an independent trial of the fix [within one file](warc-revisit-of-an-older-capture-leaves-a-stale-page.md). Another found that a 503 or a redirect before the revisit got past that fix (`a-failed-fetch-hides-a-stale-revisit`).

**How it showed.** A page went from A to B and back to A in three batches. The third had a revisit of the first fetch, which was taken for "unchanged", so B stayed.

**Cause.** The store had only a page's decoded text. A revisit names a digest of the bytes as they were sent, which gzip makes impossible to rebuild.

**Fix.** A page's line carries a hash of its payload's digest, and the run adds "this payload gave this fingerprint" to the set `captures/<input>`. Such a row never becomes false, so no rollback or quarantine has to remove one.
`RevisitGuard` compares each revisit with the record that its key has after all pending lines, and refuses the batch if its payload gave another. [The guide](../../docs/guides/web-archives.md) has the rules for unknown payloads. Fingerprints and a batch's content hash are as before, so an upgrade needs no full run, and repeats are still known.

These lost: to hash the kept page works only for uncompressed UTF-8. To put the digest into the fingerprint makes a change of each page that was only compressed otherwise. To restore the old page would mean keeping every revision.

**Test.** `RevisitTest`, and the two scripts.

**Cost.** 32 bytes and a key for each distinct payload, for good. A run shuffles one more row and makes one more lookup for each page of a WARC. To accept a batch with revisits, one process reads the pending keys and makes up to three lookups for each revisit. A page that was deleted or edited by hand, or rolled back, now has its revisits refused.

**What cannot be checked.** If the store has the digest neither of the revisit's payload nor of the page that it keeps, as for two fetches before the upgrade, nothing tells that revisit from an ordinary one.
