# An OpenSearch id was not its key

**Found by** an independent trial of the sinks.

**How it showed.** A key of one date, or of one optional text, had the id `["2027-01-31"]`, so a `GET` by the key found nothing.

**Cause.** Only five required types had plain ids.

**Fix.** Every key of one field has. An absent value gets a hash, so that it is no text's id. The identity of such an index has a new word, so one with the old ids is loaded again.

**Test.** `OpenSearchSinkIT.aKeyOfOneFieldIsTheIdWhateverItsType`.

**Cost.** One load of each such table, and programs that use the old ids must change.
