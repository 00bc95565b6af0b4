# The repair for scripts' answers repaired no page

**Found by** an independent trial of upgrades.

**How it showed.** The changelog said to submit the archives again. The lost page stayed lost, and the replaced one kept its piece of HTML.

**Cause.** 0.3.0 saved the answer's date for the page, so the page's own fetch is dropped as older. The store does not know which dates came from scripts, so no migration can remove them.

**Fix.** The changelog gives two repairs: a new crawl, or an empty confirmed snapshot and then all batches. One snapshot of all archives is refused if they have a revisit. An export without its dates would let any old archive replace newer pages.

**Test.** None in CI, since only words changed. Both repairs ran on a `webindex` store of 0.3.0, with revisits, a 404, a 503 and JSON Lines. Each gave the tables of a store that never met 0.3.0, and without one the tables differed.

**Cost.** A crawl, or reading all batches again.
