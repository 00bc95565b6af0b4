# A manual around tasks

**Problem.** `docs/` had grown to 57,600 words, since each fixed bug added a sentence to its page. A reader who wanted to send a batch met heap fractions, and the benchmark page compared commits with our own targets. The lists of commands and routes were kept by hand.

| option | verdict |
| --- | --- |
| shorten each sentence | [Earlier passes](first-reader.md) had done that. The pages were dense, and not short |
| move the exceptions under "Reference" on each page | [That was the rule](ordering-the-docs.md), and those sections grew without a limit |
| **one task, one example and three failures for each guide** | Chosen. A refusal's own message names the way out, so the manual need not list them all |

Limits and protocols that still hold went to the Javadoc of their packages. Most of the store's protocols were there already. Past measurements and [release notes](release-notes.md) came to this journal. The last long manual is in commit `5f1d79aaa`.

**The reference is generated by a test,** which fails when a page is out of date. Commands come from picocli's annotations, and routes from `openapi.json`. For settings we weighed an enum that all modules read through. A comment beside each read needs no dependency, and the test refuses a variable that has none.

**The cost.** A rare limit is now a search of the Javadoc away. The generated pages take 3,800 words, which is more than the tables that they replace, because they leave out no option.
