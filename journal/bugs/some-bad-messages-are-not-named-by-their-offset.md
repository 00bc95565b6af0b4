# Some bad Kafka messages were not named by their offset

**Found by** an independent trial of sources.

**How it showed.** A message had a time among numbers, or failed a check whose text has two lines. The source stopped without the offset that `skip=` needs.

**Cause.** The source found the line by a pattern in the refusal's text, and the refusal for mixed kinds named no line.

**Fix.** A refusal carries its `BadLine`. The parser notes where each kind of order value first occurs, and the input's own values decide which kind is the wrong one. Files get that line too.

**Test.** `KafkaSourceIT.aMessageIsNamedWhateverItIsRefusedFor` and `RefusalCauseTest`.

**Cost.** None.
