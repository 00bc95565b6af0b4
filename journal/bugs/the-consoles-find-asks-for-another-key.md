# The console's Find asked for another key

**Found by** an independent trial of the console, as a lead.

**How it showed.** After a link to the key `a`, line feed, `b`, Find showed the rows of `ab`. After one to the empty key, it showed the whole table.

**Cause.** The key was read back from a text field, which drops line breaks, and an empty field meant no key.

**Fix.** A field that was not edited keeps the key of the link.

**Test.** `ConsoleIT.findKeepsAKeyThatItsFieldCannotShow`.

**Cost.** From the empty key, the whole table is reached by its card, and not by Find.
