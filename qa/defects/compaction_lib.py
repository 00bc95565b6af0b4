"""A broker that compacts at once."""
import glob
from common import WORK, broken
from sources_lib import Kafka, until


class Compacting(Kafka):
    def __init__(self):
        super().__init__("log.cleaner.backoff.ms=200", "log.cleaner.dedupe.buffer.size=8000000",
                         "log.segment.delete.delay.ms=0")

    def compacted(self, topic, retention_ms):
        return self.create(topic, 1, "cleanup.policy=compact", f"delete.retention.ms={retention_ms}", "segment.ms=500",
                           "min.cleanable.dirty.ratio=0")

    def forget(self, topic, partition, text, send_more):
        """Sends more until compaction has removed the text from the partition."""

        def is_gone():
            send_more()
            try:
                logs = glob.glob(f"{WORK}/kafka/data/{topic}-{partition}/*.log")
                return not any(text.encode() in open(it, "rb").read() for it in logs)
            except FileNotFoundError:
                return False

        until(lambda: is_gone() and is_gone(), 90) or broken("Kafka did not compact the topic")
