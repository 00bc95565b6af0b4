# An old skip drops sound messages of a new topic

**Found by** an independent trial of sources.

**How it showed.** A reload of a new topic dropped the messages at an old `skip`'s offsets.

**Cause.** The option names no topic.

**Fix.** A reload of another topic, or after a loss, is refused while the option is set.

**Test.** `KafkaSourceIT.theSkippedOffsetsOfOneTopicDropNothingOfTheNext`.

**Cost.** None.
