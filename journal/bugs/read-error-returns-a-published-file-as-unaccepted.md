# A read error returned a published file as unaccepted

**Found by** an independent trial of the clients and connectors.

**How it showed.** One failed read of the list of taken files made clean-up return a published file as `unaccepted-…`, which asks for it to be sent again.

**Cause.** A list that could not be read counted as none.

**Fix.** Such files come back as `maybe-published-…`.

**Test.** `InboxLeftoversTest.filesWhoseListCannotBeReadDoNotComeBackAsUnaccepted`.

**Cost.** None.
