# A prompt that is edited while its deployment waits can mix answers

**Open.**

**Found by** the author of [the fix for the usual case](an-upgrade-lets-an-edited-prompt-keep-its-answers.md).

**How it showed.** `define` read a costly map's prompt from a file, which was edited between `deploy` and the build. The build published the answers of both prompts in one table
if an earlier release had made the deployment, if the function also captured the time, or if the deployment had `--keep-answers` for a new key.

**Cause.** The build compares what the function captures with a hash that `deploy` put in the revision. An earlier release put none there, and none is put there if two loads give different hashes,
or if `--keep-answers` is given for values that are not the saved ones. That last case was checked for a while, which [failed sound deployments](keep-answers-fails-where-only-the-servers-have-the-key.md).

**Why it is open.** We tried stopping every build that has no such hash, unless the function can be shown to have the saved values. That fails sound deployments, whatever the operator says:
`theOperatorsWordHoldsIfDeploySawAnotherValueThanTheBuildDoes` shows two. One hash covers all that is captured, so it cannot tell a key or a process's name from the prompt.
To stop only an earlier release's deployments would fail sound ones too. That release did not record `--keep-answers`, so a key that was rotated with the operator's word looks like a prompt that was edited afterwards.

**Test.** The script of this name, which is expected to fail.
