# Whole fetches dropped answers silently

**Found by** independent trials of the core and of untried leads.

**How it showed.** An input of whole fetches got nothing from a crawl with `Accept: application/json`, from `resource` records that are not HTML, or from answers to `HEAD`. Nothing was listed, so a snapshot deleted their records unasked.

**Cause.** The rules that keep a page's own requests from deleting the page applied to whole fetches too.

**Fix.** There each answer is a record or is listed as lost. What the crawler asked for is a record, and so is an element's file that came with a 2xx. An answer to a script, a `HEAD` or a `POST` is listed.

**Test.** `WholeFetchesTest.eachAnswerIsARecordOrIsListed` and `aResourceOfAnyTypeIsARecord`.

**Cost.** A snapshot of whole fetches from a browser's crawl more often needs `--confirm`.
