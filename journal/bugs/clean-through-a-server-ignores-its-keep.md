# A plain `clean` or `run` expired what a server was told to keep

**Found by** an independent trial of the operator's tools, and one of the known losses (`run-on-the-folder-expires-what-the-server-keeps`).

**How it showed.** A server had `--keep 100` and 60 versions. `clean` with no option, through the server or on the folder, or `run` on the folder, left 48, and a rollback to version 5 was refused.

**Cause.** The options lived only in the server's process, and each command had a default of its own, which the client always sent.

**Fix.** `serve` commits its options to the retention log, at its start and after each clean-up that it makes as leader. An option that is left out, anywhere, means the saved one. A cleaner that finds the saved rules changed under it expires nothing. `run SERVERS --keep N`, which was ignored, now asks for a clean-up.

**Test.** `RetentionTest` in `cli`.

**Cost.** A new field in the retention log, present only if the rules are not the defaults; earlier builds refuse such a store. Leaving an option off `serve` no longer returns to the default. Speed was not measured.
