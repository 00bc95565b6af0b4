# Top-k from a short head, with a tail for big groups only

## The problem

`min`, `max` and `top` must find the next value when a leader is deleted, so all values are saved in order. But a deleted
value stays in its old segment, with its retraction in a newer one, until the two are merged. A million deleted leaders are
then a million cancelled rows at the very place where every later run starts to read.

## The options

Both are in commit `1bb601c`.

- **Ordered copy:** one set of all values. Each change reads from the key's start until it has k live ones.
- **Head and tail:** the first values, with as many again to spare, in one set; the rest in another. A change reads the
  head. Only when that runs short is the tail read, from where the head ended.

Processor time of the tasks, on a busy machine, one run each. The first three rows are of a top 10 over one key with 30
million values (medians of 30 runs); the last two of `webindex` on a million pages.

| | ordered copy | head and tail |
| --- | --- | --- |
| delete the 100 leaders | 13 ms, 618 KB read | 13 ms, 367 KB read |
| delete the million leaders | 1.03 s | 0.90 s |
| after that, delete the 100 leaders | 67 ms, 7,866 KB read | **11 ms, 663 KB read** |
| the three top-k steps of tick 60 | 77 ms | 58 ms |
| bytes written by the build | 2,755.9 MB | 2,756.1 MB |

## The choice

Head and tail. It costs no space, since a value is in one set or the other, and its cost does not depend on what was
deleted before. We expected a larger gain on ticks; but those steps were only 6% of a tick to begin with.

What it gives up: a retraction of a value deep in the tail is written without a lookup, so if it had no match that shows
only when the head reaches it. A published table is not like that: each of its retractions is looked up.
