# A compressed 403 refused its archive

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** A site answered with 403 and 60 MB of zeros in 60 KB of gzip. With a heap of 512 MB, the whole archive was refused. No release had this.

**Cause.** [The search for challenges](a-challenge-in-a-body-replaces-its-page.md) unpacked an error's body as far as a page's.

**Fix.** It stops at the size of the largest challenge.

**Test.** `HeapLimitsTest.anErrorsBodyIsNotUnpackedBeyondTheSizeOfAChallenge`.

**Cost.** None.
