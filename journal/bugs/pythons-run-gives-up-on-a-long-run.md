# Python's `run` gives up on a long run

**Found by** an independent trial of the clients' record.

**How it showed.** A sound run ended in `UNAVAILABLE` after 20 minutes.

**Cause.** A timeout of 600 s stood in for finding lost connections.

**Fix.** The probes ask whether the server holds the request, as Java's do. TCP's keep-alive covers a proxy that drops the header.

**Test.** `ClientCases.aLongRunIsAskedAfterAndNotOrderedAgain`, and `qa/defects/clients/pythons-run-gives-up-on-a-long-run.py`.

**Cost.** None.
