# An upgrade from `c24ba823` can mix the answers of two prompts

**Open.**

**Found by** an independent trial of [the fix for later builds](an-upgrade-lets-an-edited-prompt-keep-its-answers.md).

**How it showed.** `define` read a costly map's prompt from a file, which was edited between the last run of `c24ba823` and the first run after the upgrade. That run published the answers of both prompts.

**Cause.** That build saved no hash of what the function captures, so the run has nothing to compare with.

**Why it is open.** We considered the two hashes that it did save, and tried neither. That of the whole function is computed otherwise now. That of the plan covers all steps,
and can change with an upgrade or with a value that only another step holds. To stop on either would stop sound upgrades.

**Test.** The script of this name, which is expected to fail.
