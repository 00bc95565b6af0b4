# The leader obeyed an old copy of a call between servers

**Found by** an independent trial of reading and the clients.

**How it showed.** A relay sent a recorded reload again, and an edit was lost.

**Cause.** The leader forgot a call's id once it had answered.

**Fix.** Calls are numbered, and name their sender's oldest open call. The leader begins each once, and answers a repeat from memory.

**Test.** `RequestForwarderTest`.

**Cost.** A few numbers for each sending process. The calls have another shape than in 0.3.0.
