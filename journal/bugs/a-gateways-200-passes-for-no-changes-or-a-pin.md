# A gateway's 200 passed for no changes, or for a pin

**Found by** an independent trial of the clients and servers.

**How it showed.** A gateway answered by itself with 200. `changes` printed nothing and exited with 0, a follower skipped a version's rows, `status` said that nothing was pending, and a version that `pin` called kept expired.

**Cause.** The client checked the answers to batches and runs, but took any body for a stream, and any JSON for a read or a pin.

**Fix.** A stream must have one of the two types that servers send, and JSON a field of the answer that was asked for. Only a quarantined record, whose fields are the job's, is still taken as it comes.

**Test.** `ClientTest.norIsItTheAnswerToAnythingElse`, and the script of this name.

**Cost.** A gateway must pass on the `Content-Type` of streams.
