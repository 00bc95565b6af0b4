# `verify` on a store was overtaken by clean-up

**Found by** an independent trial of the known losses and hangs.

**How it showed.** Two runs with `--keep 1` made a `verify` on the folder fail as expired.

**Cause.** Commands on a folder took no pin, so as to only read.

**Fix.** `verify` and `export` pin once they see a batch, a draft or a version arrive (`LatePin`). A clean-up within 100 ms of the first such sign, or with none, can still overtake them, and they then say so.

**Test.** `CommandServiceTest`.

**Cost.** A few looks at the store ten times a second, until the pin is taken.
