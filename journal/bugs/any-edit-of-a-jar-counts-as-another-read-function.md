# Any edit of a jar counted as another read function

**Found by** independent trials as a new user and as an operator.

**How it showed.** In the project of `new --from webindex`, each edit of one's own steps needed `--reread`, and the next recrawl was refused. A store that ignored noise never got a patch release's `webindex`.

**Cause.** A function that uses reflection or resources has the hash of its whole jars.

**Fix.** If the hashes differ, the function still counts as the same if its module is kept, no resource has changed, and no changed class can be reached by any name in the module's classes or in a service file. A class with the same first two packages as a changed one must not load classes by name either.

We first wanted to note what uploads load, as runs do. That needs the keys in every batch, and a second check at the cutover. To ignore noise only while uploads load nothing new would turn it off for good wherever a check loads a class of its own. What is left is a library that computes the name of a class of yours, for a line that was only ever noise.

**Test.** `EditedModulesTest`.

**Cost.** `deploy` loads the live job once more, and reads both jobs' jars.
