# A class that the data names kept stale rows

**Found by** an independent trial of the known wrong answers, also as `deploy-keeps-stale-rows-of-a-class-named-through-a-library.py`.

**How it showed.** After an edit of a class that only the records named to Jackson, the old rows stayed.

**Cause.** The signature listed the ways in which data can name a class, and missed four.

**Fix.** The list is gone. A step that uses Jackson or Gson depends on all jars but the methods that declare steps, on all static fields that `define` left, and on its line numbers. If a class of the job's reads outside the jars, it has an unknown dependency.

**Test.** `OrdinaryJavaIT.hidden`, the two cases of a class that a library names. The cases of `binding` asserted reuse after a class was added, which was the bug; they now assert it after an edit of `define`.

**Cost.** Of the 40 everyday cases of `OrdinaryJavaIT` that kept their step after a column and a class were added elsewhere, 23 still do. All 16 that bind lose it, and so does [a computed resource name](deploy-keeps-stale-rows-of-a-class-read-as-resource.md). `webindex` keeps its reuse in `WebIndexTest`.
