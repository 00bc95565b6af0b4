# A batch that was once refused got 503 for ever

**Found by** an independent trial of the latest repairs of ingestion.

**How it showed.** A WARC was refused, became sound, and was sent again under its id. A Java client with a retry timeout of zero never got it accepted, nor did the command behind a gateway that replaces the body of a 503.

**Cause.** Each request begins with `DeltaForge-Refusals: 0`, and learns the number to send from the text of a 503. The first client never made a second try, and the second never saw the text.

**Fix.** The client makes one more round once it has learnt a number, whatever its timeout. A try whose number is too low gets 429, which every client repeats too, and which a gateway does not take for an outage.

**Test.** `RefusedBatchesTest`, in which three cases now expect 429, and the script of this name.

**Cost.** A 429 that does not mean load. A gateway that replaces its body too still keeps such a batch out, until it is sent under another id, or past the gateway.
