# Zones that were added to a running cluster protected nothing

**Found by** an independent trial of the operator's tools.

**How it showed.** A cluster grew and got its `[zones]`. The status showed them and was healthy, but HDFS knew none. The new workers answered 503, and the loss of one zone took accepted batches along.

**Cause.** A NameNode gets its zone mapping only at its start, and nothing compared its zones with the description.

**Fix.** Health compares each DataNode's zone on every NameNode with the description, and asks for the restart that the manual now has as a step. The launchers do not restart by themselves: the file reaches all control machines at once, so both NameNodes would go together.

**Test.** `ReplicasTest.aNameNodeThatDoesNotKnowTheDescribedZonesIsAProblem`.

**Cost.** A status asks each NameNode one more question.
