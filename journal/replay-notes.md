# What a replay needs of the versions also lies in the retention log

**Replaced** by [A restore copies, and never replays](restore-copies.md).

## The problem

A replay promises to work from the logs of batches, deployments and retention alone. But three notes of the versions say what batches did: where order values lapsed, which batches dropped them, and which automatic quarantines did nothing.
With the version log damaged, nine cases of `ReplayedOrderTest` and `ReplayDecisionsTest` lost a line or a record.

## What was decided

The retention log keeps those notes for each version that changed them, back to the oldest kept one. The code that reads a version's notes reads the copy too, so the rules for rollbacks exist once.

A version and its copy are two commits, so three parties write the copy:

- the publisher, right after its commit;
- whoever records a cutover in the deployment log, before that;
- clean-up, in the commit that moves its fence.

After a crash between the two commits, the batches since the last copy are thus still in the log, and the cutover is not on record. The replay takes them as pending.

These options were weighed, and not built:

| option | why not |
| --- | --- |
| Derive the lapses from the deployments | A store remembers ten, without their places among the batches. Whether a batch drops the values also depends on whether it was applied before the order returned. |
| A generation of the order in each receipt | A batch is accepted before it is known whether its deployment goes live. Rollbacks and guards would need it too. |
| Copy only the newest notes | A pending rollback needs those of its target. |
| Copy them to the deployment log | A backup copies that log last, so it could speak of a version that the backup lacks. |
| Write the copy before the version | A run that loses its race would leave notes of a version that never was. |
| Refuse the replay | The operator would lose all batches since the backup. |

## What it costs

Nothing is stored until an order is left or a quarantine's run dies. From then on, each version costs one more read of the retention log, whose entries carry the notes.
