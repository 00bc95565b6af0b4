# An undeclared Russian page was read in the Macintosh's encoding

**Found by** a test of another fix.

**How it showed.** "Съешь же ещё этих мягких" in windows-1251 became "—ъешь же ещЄ этих м¤гких".

**Cause.** The two encodings share nearly all small letters, and the detector often picks the one that the web does not use.

**Fix.** That guess counts as windows-1251. A page that names the Macintosh's is still read in it.

**Test.** `CharsetsTest.anUndeclaredPageInAnotherScriptIsRecognised`.

**Cost.** None.
