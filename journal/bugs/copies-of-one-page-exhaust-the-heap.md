# Copies of one page exhausted the heap

**Found by** an independent trial of the core.

**How it showed.** A job that groups by a page's text of 90 KB ran 3,000 different pages in 256 MB, but not 3,000 copies of one.

**Cause.** Each such row was a block of its own, which repeated the key. So did its separator, and a segment's root has one for each chunk and is held whole.

**Fix.** A block ends only once it is four times as large as the prefix that the next row shares, and a chunk at 64 times, up to 8 MiB. The format is the same.

**Test.** `LargeShapesTest.rowsThatShareALongKeyDoNotRepeatItInTheIndex`.

**Cost.** A lookup under a key of over 1 KiB may read a larger block; not measured. The root still grows, by about a sixtieth of what the rows do not share.
