# One poison record holds all uploads during a sound batch's calls (open)

**Found by** an independent trial of automatic quarantine.

**How it shows, and why.** A run that has quarantined a record holds uploads while it tries the newest batches, and that includes their costly calls. An upload waited 142 s. The hold stays, since without it the log did not name every record.

**Fix.** None has been tried yet. Make the costly calls before the hold.

**Test.** The script of this name, which is expected to fail.
