# PostgreSQL kept old floats

**Found by** an independent trial of what the product assumes of outside systems.

**How it showed.** With `extra_float_digits = 0`, a change in a float's last digits never arrived.

**Cause.** Rows are compared as text, which depends on that setting.

**Fix.** The commit's transaction sets it.

**Test.** `PostgresSinkIT.aFloatChangesThoughTheDatabasePrintsFewDigits`.
