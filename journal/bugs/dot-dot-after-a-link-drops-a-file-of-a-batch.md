# Two dots after a link dropped a file of a batch, or named another store

**Found by** an independent trial of the clients and connectors. `dot-dot-after-a-link-names-another-store-or-export` shows the same bug.

**How it showed.** With `current` a link, `part.jsonl` and `current/../part.jsonl` counted as one file. As a store or as `--out`, such a path meant another folder than it does to `ls`.

**Cause.** `Path.normalize` strikes out `..` as text.

**Fix.** `LocalPaths.absolute` follows a link that comes before `..`, and no other. A batch's files, a local storage and a deployment's jars use it.

**Test.** `JsonLinesTest.twoDotsAfterALinkLeadWhereTheSystemSays`.

**Cost.** A store that was made under such a path lies in the other folder, and must now be named by that.
