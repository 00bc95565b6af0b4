# A loss of power emptied a salvage's lost keys

**Found by** an independent trial of the operator's tools.

**How it showed.** The steps and the records were durable, but the list of lost keys was empty.

**Cause.** That file alone was not synced.

**Fix.** It is written as the others are.

**Test.** The trial's script, which shuts an ext4 file system down: `qa/defects/backups/a-loss-of-power-empties-a-salvages-lost-keys.py`.
