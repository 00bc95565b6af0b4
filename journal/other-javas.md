# Other releases of Java

A job's identity has only Java's feature version. But a patch brings new rules for time zones, and one table then mixed the days of both rules.
And on Java 25, `webindex` had other terms and 6 links fewer of 807,798.

## Rules for time zones

| option | verdict |
| --- | --- |
| Put the rules' version into the identity | Each patch would rebuild `webindex`, and every cluster with two patch releases would stop. |
| Hook the JDK's look-ups of zones | Jobs call `ZoneId.of` for each row, and the guard walks the stack to find its caller. |
| **Note it when a module loads a class that can name a zone** | Chosen. It costs nothing for a row, and joins [what the module has used](modules.md). A module that only parses a date with `DateTimeFormatter` is rebuilt needlessly. |

`String.format` reaches the default zone without such a class, so every module also depends on that one zone's transitions.
Each task reports a hash of the rules that it used, and a run publishes nothing if a worker's differ. Older states have no such record, so the format of state was raised.

## `webindex`

It keeps the ranges that Unicode 13 had assigned, 7 KB, and treats all else as unassigned. ICU4J knows each character's age, but has 14 MB.

Since Java 20, `URL` refuses more hosts and user names. `-Djdk.net.url.delayParsing` undoes that, but for all jobs, and only in JVMs that we start. Java skips those checks for a URL with another handler, so `Addresses` parses with one.

`OtherJavasTest` compares every code point, and odd hosts in links and bases, with the definition on Java 17. It found two cases that reading had missed: a newer letter before a colon makes a scheme, and a refused `ftp:` base changes how absolute links are cleaned.
One difference is known to be left: on a newer Java, a start tag matches an end tag that differs only in the case of a newer letter.

Four alternating runs of `Page.parse` on a busy machine took 231 to 318 ms before and 205 to 285 ms after for 248 real pages, and 159 to 228 against 130 to 153 ms for Cyrillic text.
A first version, which asked both Java and the ranges about each letter, was a quarter slower on that text. Now one table remembers the answers.
