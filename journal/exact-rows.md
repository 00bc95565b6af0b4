# Rows that are exactly what the job made

[Shared rows](shared-rows.md) gave forks a copier, and modules had another. Independent trials found eight ways in which one of them changed a row or refused a sound job. Two had been fixed in one copier already.

## The rule

`RowCopier` copies for forks, for `tryFlatMap` and for modules. It copies exactly, or throws.

| where it throws | what happens |
| --- | --- |
| at a fork | The row is made again for each reader, by whichever operator made it. |
| at a fork of over 4,096 lanes | The row is shared under a `RowWatch`, and a change is refused by name. |
| under `tryFlatMap` | The result is held under a `RowWatch`. If that sees a change, meets hidden state or runs out of its allowance, a `SecondCall` makes all results again on another thread. |
| between modules | It is refused by name, since the other module's classes cannot make it. |

## Options that lost

None of these was measured.

- **Refuse a set or map with unknown look-ups between modules.** That includes `Collections.unmodifiableMap`, which is everyday Java. The next module gets a view that asks the original.
- **Make records without their constructors.** It is exact, but needs the JDK's internals in the API's jar.
- **Require the same order of a hashed set between modules.** Twin enums have other hash codes, so `Set.copyOf` in a constructor would be refused at random. Every reader gets the copy, so none can disagree.
- **Hold results by reference, as 0.2.0 did.** A refilled buffer silently gives every result its last contents.
- **Refuse results that cannot be copied, or that change.** A parser's nodes are ordinary results, and a lazy cache in one looks like a change.
- **Make each result again by a call that is stopped right after it.** It was built first. Its time is quadratic, so the watch could not afford to doubt, and [had to guess](bugs/the-watch-of-try-flat-map-guesses.md).
- **Always call again, without a watch.** A function may use up its argument, and every small result would pass between two threads.
- **Hash all that each result reaches.** A page's 200 links all reach its whole tree. The watch notes each object once, compares all at the end, and in between. At first it skipped what its allowance did not cover, and missed a change that was undone. Now it gives up.
- **A counter around each copy, to excuse its time.** The API cannot see the task's monitor, and the watchdog takes a slow record's stack anyway.

A first allowance of 4 KB for each further row failed a test in which 70,000 rows share an array of 8 KB that their reader changes. It is 16 KB.
