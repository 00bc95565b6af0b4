# Extraction: the floor of every run's cost

**Partly replaced** by [Builds on real pages, and a parser for untidy HTML](real-page-builds.md).

**Problem.** Every changed page is parsed, old and new, and a build parses them all. The first version followed the
definition plainly (commit c5f02a8). It cost 89 µs a page, of which `Jsoup.parse` was only 28. A flight recording gave:
`absUrl` 30% (23 points of it in one regular expression that strips control characters), parsing 27%, terms 18%,
`text()` 10%, domains 9%.

**What we did** (commit 6a196da).

- *Plain links* are resolved by joining two strings, and all others still go to jsoup. We did not port `java.net.URL`:
  a short cut that declines whatever is odd can be shown equal, and a port could not.
- *Terms* are folded and looked up where they lie in the text, so that a repeated word makes no string.
- *Domains* of recent hosts are remembered in 65,536 slots, with no lock.

| µs of processor time, and KB allocated, a page | plain | now | `Jsoup.parse` alone |
| --- | --- | --- | --- |
| 40,000 synthetic pages | 89, 139 | 39, 37 | 28, 14 |
| 2,178 pages of Debian's documentation | 904, 1,249 | 481, 331 | 279 to 416, 140 |

Medians of five warm passes on one thread, on a machine that others were using (load 9 of 32). Parsing the real pages
gave both figures shown, in two sittings, so read that row to within a third. The Spark baseline calls the same code.

**What we left.** `text()` is now a fifth of the cost, and walking the text nodes ourselves would save most of that. But
where jsoup puts a space between elements takes three rules that are its own business, and the gain is too small for a
copy of them. Reusing one parser would save the 5% spent on looking up tags, at the risk of one page's tags affecting the next.

**How we know it is equal.** `ByTheBook` is the definition in its own words, with regular expressions and `absUrl`.
`ExtractionTest` compares the two. Once with `-Dfuzz.cases=500000` (10 million links on fuzzed bases, 2.5 million URLs,
500,000 pages) and `-Dreal.html` on the `.html` files of seven Debian packages (Python, PostgreSQL, Git, Apache, SQLite,
the Debian Handbook, the Japanese Debian Reference), it found no difference.

**A surprise.** The fuzzer broke the definition instead: jsoup throws a `NullPointerException` on `" jar:#x"`. One such link
on the web would have stopped every run, so we skip it. In a `<base>` it breaks the parse itself, which leaves the page with no
defined result, and the run fails by the page's name.

**What gained least.** The domain cache. Domains were 9% of the plain profile and are 13% of the new one, most of it in
comparing the host with the remembered one: probably misses in the processor's cache, with tens of thousands of hosts.

## Without jsoup, where a page is tidy

This reader has since been replaced by [one that also takes untidy pages](real-page-builds.md).

**Problem.** After the above, jsoup's parser and `text()` were still well over half of extraction, and built a tree that
nobody wants.

**Options.** A whole HTML parser of our own would have to copy jsoup's every deviation from the standard, and could not be
shown equal. So we did what had worked for links: one pass that knows only pages whose tree is plain from their tags, and
gives up at anything else (commit 1ee962e). Where it cannot tell whether jsoup puts a space, as after a comment, it gives up
only if that space would part two characters. Character references are still decoded by jsoup, once each.

| µs of processor time a page | before | now | pages that are tidy |
| --- | --- | --- | --- |
| 60,000 synthetic pages | 37 | 17 | all |
| an eighth of Debian's documentation | 579 | 194 | 98% |

The best warm pass of each, side by side on one pair of cores of a badly overloaded machine, where passes varied by half.
Documentation is generated, and tidier than the web: a custom element, a `<base>`, a `<template>` or one misnested
`<b>` sends a page to jsoup, and what was read of it is wasted. We have no crawl of the open web to count such pages in.

**How we know it is equal.** `HtmlTest` makes pages that nest well but for a slip or two, of which 46% are tidy, and compares
text and anchors with jsoup's. Its first 53,000 pages found two rules that we had wrong: white space after `</body>` is cut
off the text that follows it, and `<svg>` is no block inside `<noscript>`. Since then there has been no difference in 5 million
such pages, nor in 22,020 real ones (the Debian Handbook's translations too), each also with three random cuts and slips.

That was not enough. An independent review then found a page that we read wrongly, with a stray `</th>` in a `<td>`: it needs
three slips at once. So a second fuzzer now adds any piece at all to a page, so long as we still take it for tidy. With the
review's fix taken out it finds that bug 12 times in 100,000 pages, and with it, nothing in 7 million.

**Smaller steps.** A term of up to 12 ASCII characters is now a number in base 37, which needs no hash and no comparison; the noise
hid whatever that gained. Scanning a `char[]` in place of the string gained nothing when warm, and was
quicker in two of three cold starts on four threads (13, 11 and 24 core-seconds against 19, 14 and 20).

**Why real pages looked so dear.** Their benchmark has only 16,859 pages, and our side starts cold. Extraction is 3 core-seconds
of that build when warm. In a profile of the cold server the compilers were 31% of the build and 52% of the later ticks, and
the map stage took 23 core-seconds, much of it in code that was still being profiled. Fallbacks to jsoup were 3%.

So we tried the compiler's settings, on servers side by side, with synthetic pages. Core-seconds; ticks change about 400 pages.

| | build, 150,000 pages | 300,000 | 500,000 | first 12 ticks | later ticks | a warm full run |
| --- | --- | --- | --- | --- | --- | --- |
| Java's defaults | 57, 66 | 86 | 145 | 1.08, 1.27, 1.12 | 0.65, 0.69, 0.76 | 49, 47 |
| **less inlining**, now in `./deltaforge` | 42, 44 | 69 | 133 | 0.84, 0.87, 0.83 | 0.62, 0.66, 0.74 | 50, 48 |
| only `InlineSmallCode`, 1000 or 500 | 64, 58 | | | 1.03, 0.93 | 0.67, 0.67 | |
| compiling later | 52 | | | 1.17 | 0.67 | |
| fewer loop optimisations | 47 | | | 1.12 | 0.66 | |

It saves 12 to 22 core-seconds of a start, and costs nothing that we could measure once warm. Spark's side is timed warm, and keeps the defaults.
