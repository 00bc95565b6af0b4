# Python takes a gateway's error for a refusal

**Found by** an independent trial of reading and the clients.

**How it showed.** After a gateway's 504, `submit` raised `FAILED` for an accepted batch.

**Cause.** The content type alone made an error ours.

**Fix.** A refusal needs one of our codes. `submit_all` also stages its files again if a refusal asks for that.

**Test.** `ClientCases.aGatewaysErrorIsNoRefusal` and `aJointBatchNamesItselfAndIsStagedAgainIfAsked`.

**Cost.** A server's unexpected failure is tried again, as in Java.
