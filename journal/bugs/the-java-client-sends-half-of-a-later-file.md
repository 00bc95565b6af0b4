# The Java client sent half of a batch's later file

**Found by** an independent trial of the clients.

**How it showed.** A producer began to rewrite the last of 70 files while the first waited for a server. The half was accepted, and the snapshot deleted the other half's records.

**Cause.** Writers were looked for once, but a file's size and time were taken only when its turn came.

**Fix.** They are taken for all files before that look, and serve every try.

**Test.** `qa/defects/clients/submit-sends-half-of-a-file-whose-writer-came-after-the-first-look.py`.

**Cost.** None.
