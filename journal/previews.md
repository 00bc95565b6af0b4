# Previewing a deployment, and a row's history

## The problem

A trial's edit of its parser removed 4,714 rows, which it saw only once they were live. And to find why a row had its value, it searched the versions by hand, and ended at a batch id that named no file.

## Where the candidate's rows live

`--hold` is one more finding of the job's checks, so approvals, rollbacks and the status needed no new model. The question was how to read a state that no version names.

| option | against |
| --- | --- |
| Write the difference out when the hold is made | The driver would scan every rebuilt table, under the run lock, whether or not anyone looks |
| Ask the server that holds the build | No preview without a server |
| Publish it as a hidden version | Every reader, sink and clean-up would have to know |
| **List its segments in a file of the branch** | The rows go when the branch's lease ends |

A held branch is closed as a crash would leave it, which clean-up already handles. Without a server, approval therefore builds the job a second time.

A held build takes no pending batches, or the preview would mix their effect with the code's. The claim of a cutover checks the approval once more, since a job whose predecessor cannot be loaded publishes without a cutover. An upgrade of a built-in job inherits the hold.

## `log`

It looks the key up in the changes of each kept version whose digest differs. An index by key would make every run pay for a rare question. It cannot say which of a version's batches was the cause: that needs lineage, which we do not keep.

Clean-up soon takes a batch's entry, so its files are copied into the version's report: 20 names for each of 100 batches at most.
