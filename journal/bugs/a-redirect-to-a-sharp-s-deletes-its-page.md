# A redirect to the host's own spelling with ß deleted its page

**Found by** reading.

**How it showed.** `xn--strae-oqa.test` redirected to `straße.test`, and counted as moved.

**Cause.** The JDK follows the rules of 2003, by which that host is `strasse.test`.

**Fix.** A redirect leads back if it does so by either rule (`Punycode`).

**Test.** Three cases of `MisreadWarcTest`.
