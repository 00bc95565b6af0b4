# The Java client could ask for another key, or deliver damaged changes

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** An unpaired surrogate in a key or an id went out as `?`. A byte that changed in the temporary file of `changes` reached the follower.

**Cause.** The JDK's encoder replaces what it cannot encode. The file had no checksum.

**Fix.** Such a request is refused before it is sent. The client sums the changes as they arrive, and checks the file before it delivers any.

**Test.** `ClientTest.aKeyWithAnUnpairedSurrogateIsNotSentAsAnother` and `changesThatTheTemporaryFolderDamagedAreNotDelivered`.

**Cost.** The file is read twice. Not measured.
