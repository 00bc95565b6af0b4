# Two changes that are written but not applied

Both are in the history, each with its own journal page. To apply one, run `git diff FROM TO | git apply -3`, and then `.ci/run` and `.ci/long`.

| change | from, to | its page | what it still needs |
| --- | --- | --- | --- |
| A changed job keeps its state although it uses SLF4J, Jackson and the like | `4cc1cbe7`, `822024a3` | `reuse-with-libraries.md` | an independent review of the rework, and the whole suite |
| `auto` notices a small change that fans out | `a7720271`, `d6c03044` | `fan-out.md` | the whole suite and the fault tests |

## Why reuse was taken out again

A first independent review kept stale state in seven ways. It fixed them and judged the change safe, and we merged it. That was a wrong guess: a second review at once found nine more,
all of which `e80d6dd2` had rebuilt correctly, and suspected another. The choice was between a job that parses its pages once too often and one that may publish wrong rows, so `2a163e0d` takes the change out.

The suspicion then proved right. A new randomized test kept stale state in 6 of 60 jobs, and in none of 660 after a rework. Nobody but its author has read that rework yet.
