# A range that was compressed afterwards replaced its page

**Found by** an independent trial of the fix for ranges in web archives, which brought it.

**How it showed.** A response with status 200 had 100 bytes of a page, which a proxy had then compressed. They replaced the page.

**Cause.** Only the compressed length was compared with the range.

**Fix.** The decoded length is too.

**Test.** The script of this name.

**Cost.** None.
