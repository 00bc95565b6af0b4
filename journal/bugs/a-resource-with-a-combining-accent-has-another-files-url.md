# A resource with a combining accent had another file's URL

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** A job that kept the URL as text could not open it again.

**Cause.** `URI.toASCIIString` composes accents.

**Fix.** The name's own UTF-8 bytes are percent-encoded.

**Test.** `qa/defects/sources/a-resource-with-a-combining-accent-has-another-files-url.py`.

**Cost.** None.
