# Rows that are exactly what the job made

[Shared rows](shared-rows.md) gave forks a copier, and modules had another. Independent trials found eight ways in which one of them changed a row or refused a sound job. Two had been fixed in one copier already.

## The rule

`RowCopier` copies for forks, for `tryFlatMap` and for modules. It copies exactly, or throws.

| where it throws | what happens |
| --- | --- |
| at a fork | The row is made again for each reader, by whichever operator made it. |
| at a fork of over 4,096 lanes | It is refused by name. |
| under `tryFlatMap` | It is refused by name. The result's type must have a codec, so most such jobs are refused when they are deployed. |
| between modules | It is refused by name, since the other module's classes cannot make it. |

## Options that lost

None of these was measured.

- **Refuse a set or map with unknown look-ups between modules.** That includes `Collections.unmodifiableMap`, which is everyday Java. The next module gets a view that asks the original.
- **Make records without their constructors.** It is exact, but needs the JDK's internals in the API's jar.
- **Require the same order of a hashed set between modules.** Twin enums have other hash codes, so `Set.copyOf` in a constructor would be refused at random. Every reader gets the copy, so none can disagree.
- **Hold results by reference, as 0.2.0 did.** A refilled buffer silently gives every result its last contents.
- **Watch what cannot be copied, and call the function again in doubt.** Release 0.3.1 did so on a second thread, in 410 lines, and that [kept having bugs](bugs/the-watch-of-try-flat-map-guesses.md). A parser's nodes can go through `tryMap` and `flatMap` instead.
- **Hold results as their codec's bytes.** A map would come back in another order and without its comparator, so an unchanged job could give other rows after the upgrade.
- **A counter around each copy, to excuse its time.** The API cannot see the task's monitor, and the watchdog takes a slow record's stack anyway.

A first allowance of 4 KB for each further row failed a test in which 70,000 rows share an array of 8 KB that their reader changes. It is 16 KB.
