# Deleted records stayed in the dictionary for good

**Found by** an independent trial of the documented limits.

**How it showed.** After a delete, a full run and the expiry of all older versions, a new backup had clear text from 123 of the 200 deleted records.

**Cause.** A dictionary consists of pieces of the first load, and stayed while any blob file used it.

**Fix.** A full run on request ends by training a dictionary on the records that are left, and packs the bodies again in one audited compaction (`DictionaryRenewal`). It skips that if the input has not changed since the training, and with a warning if the disk lacks room.

| option, reasoned about and not built | why not |
| --- | --- |
| Keep only pieces that many records share | One customer's records share that customer's name, and existing stores would keep their dictionaries. |
| Replace it whenever a sampled record is deleted | One delete would rewrite the whole input, unasked. |
| Pack bodies again while they are mapped | The dictionary would be trained before the run's deletes, and a sliced run would have two dictionaries. |

**Test.** `BlobsTest.aFullRunOnRequestTakesDeletedTextOutOfTheDictionary`.

**Cost.** Such a run reads those bodies once more and writes them again, and the store holds both copies until the older versions expire. Without such a run, the pieces stay.
