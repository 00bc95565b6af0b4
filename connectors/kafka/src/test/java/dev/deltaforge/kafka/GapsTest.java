package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new leader, which has compacted nothing, is asked about a gap in what its predecessor sent. */
class GapsTest {
  private static final long PRODUCER = 7;
  private static final short EPOCH = 0;
  private static final SimpleRecord TOMBSTONE = new SimpleRecord(new byte[] {1}, (byte[]) null);

  @ParameterizedTest
  @CsvSource({"0,1,true", "3,3,true", "2,2,false", "0,3,false", "4,4,false"})
  void onlyMarkersAndAbortedMessagesExplainAGap(long first, long last, boolean isExplained) {
    ByteBuffer log = ByteBuffer.allocate(1024);
    Stream.of(
            inTransaction(0),
            marker(1, ControlRecordType.ABORT),
            inTransaction(2),
            marker(3, ControlRecordType.COMMIT),
            MemoryRecords.withRecords(4, Compression.NONE, TOMBSTONE))
        .forEach(it -> log.put(it.buffer()));
    var answer =
        new FetchResponseData.PartitionData()
            .setRecords(MemoryRecords.readableRecords(log.flip()))
            .setAbortedTransactions(
                List.of(new FetchResponseData.AbortedTransaction().setProducerId(PRODUCER)));

    assertThat(Gaps.explains(answer, new ArrayDeque<>(List.of(new Gaps.Gap(first, last)))))
        .isEqualTo(isExplained);
  }

  private static MemoryRecords inTransaction(long offset) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, PRODUCER, EPOCH, 0, 0, TOMBSTONE);
  }

  private static MemoryRecords marker(long offset, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, PRODUCER, EPOCH, new EndTransactionMarker(type, 0));
  }
}
