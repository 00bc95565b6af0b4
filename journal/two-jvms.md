# A tick in two JVMs

## The problem

[The earlier changes](rows-less-often.md) gained half of what their prototypes had, and then [a lone server's tasks moved to a child](one-worker.md). Against `d0316ed3`, a tick of small pages was to cost 0.85, a day 0.85 and a warm build 0.85, with at most a tenth more memory.

**The tick and the day still miss their targets.** The memory no longer does.
