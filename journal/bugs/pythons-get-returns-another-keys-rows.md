# Python's `get` returns another key's rows

**Found by** an independent trial of reading and the clients.

**How it showed.** In an optional key, the word `null` found the rows without a key.

**Cause.** `None` and the word were sent as one text.

**Fix.** For such a key the client reads the schema of the page's version, and quotes the word where the field is optional. Java's `Query` takes text, and its Javadoc now gives the rule.

**Test.** `ClientCases.eachKeyFindsItsOwnRows`, `PythonClientCasesIT.noneIsNotTheWordNullInARequiredKey`.

**Cost.** Such a key takes three requests.
