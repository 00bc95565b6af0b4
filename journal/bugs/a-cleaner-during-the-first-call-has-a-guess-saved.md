# A cleaner during the first call had a guess saved

**Found by** an independent trial of untried leads.

**How it showed.** A costly map unpacked its model with `tar`, and a cleaner of old files came before that call had ended. The answer without the model was saved.

**Cause.** The canary took the unpacked files' date only between calls.

**Fix.** It also does so when the job has waited for a program, within the same share of the time. A cleaner that comes while the program is still unpacking has the same trace as a program that removes its own files.

**Test.** `MachineFaultsTest.soIsOneThatComesBeforeThatCallHasEnded`.

**Cost.** None.
