# A deployment forgot the payloads that came during its build

**Found by** an independent trial of [the check of revisits](warc-revisit-of-an-earlier-batch-leaves-a-stale-page.md).

**How it showed.** The old job published a page as A and then as B while a new one was built. After the cutover a revisit of A was accepted, and B stayed.

**Cause.** The build catches up by the difference of the kept records, which has no payloads. So it published the captures of the version at which it had begun.

**Fix.** Each catch-up copies the difference of the captures too. To name the old job's files lost, since a branch may name only those of its base.

**Test.** `CapturesTest.thoseThatTheOldJobPublishesDuringABuild`, and the script.

**Cost.** A catch-up reads the segments of captures that only one side has.
