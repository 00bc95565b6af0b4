# A small page with an unclosed link filled the heap

**Found by** an independent trial of uploads.

**How it showed.** A link of 300 KB without its end tag, before 10,000 paragraphs, took over 2 GB and failed every run.

**Cause.** Each paragraph gets a copy of the link, and each copy decoded the address anew.

**Fix.** An attribute's value is decoded once.

**Test.** `HtmlTest.theCopiesOfAnUnclosedLinkShareItsAddress`.

**Cost.** None.
