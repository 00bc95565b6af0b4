# `submit` called a sound batch bad if a deployment came between its files and its commit

**Found by** an independent trial of the core under faults.

**How it showed.** `submit URL FOLDER` exited with 2, as for bad input, when a job with one more field was deployed during the upload.

**Cause.** The server rightly refuses receipts for files that lack the new field. The client still had the files, but staged them only once.

**Fix.** When the refusal says to send the files again, the client does so, up to twice.

**Test.** `ClientTest.filesThatADeploymentHasOvertakenAreStagedAgain`, and the script of this name.

**Cost.** The upload is repeated. The client knows the refusal by its words, so that it needs no new code in the protocol.
