# A plain repeat never got past a function that does not return

**Found by** the campaign `local-noisy`, with seed 1. 0.4.0 did the same, and its guide said so.

**How it showed.** A batch was not taken in four minutes of repeats, and the campaign broke `SERVED`. No row was wrong, and other batches went on.

**Cause.** A poison page replaced a sound one, so the upload called the input's function on it. That cannot be stopped, so after about 15 s the upload got 503, and the worker was replaced. Only the header `DeltaForge-Whole-Lines` got past that.
Our clients send it with a retry. The campaign's client does not, and it never saw the answer that asks for it, since it waits only 4 s. Earlier campaigns passed, probably because no such page met a warm cache.

**Fix.** The process that accepts batches already keeps a batch's lines whole after it has refused its noise. It now does so too after a try whose reader has failed or, on a lone server, has died (`Acceptor.fail`).
To give the campaign's client the header would have passed as well, and left any other plain client stuck.

At first the acceptor looked the batch's id up among the uploads under way, which it forgets after a minute. An independent trial of the clients showed that an upload of 55 s still got 503 each time. The reader now names the batch (`UploadsTest.aTryThatFailsAfterItWasGivenUpStillKeepsTheNextOneWhole`).

**What stays.** A repeat must have the same id. That memory is each server's own, so servers without a leader each fail once. An ingest process that dies cannot tell of it, so a record that kills those still needs the header.

**Test.** `NoiseTest.aPlainRepeatGetsPastSuchACallToo`, and `NoisyPagesIT.aPlainRepeatBringsInAPageOnWhichTheFunctionDoesNotReturn`.

**Cost.** After any 503 from reading an upload, its repeat stores its noise, as those of our clients did already.
