# Extraction: the floor of every run's cost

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
