package dev.deltaforge.faults.passing;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;

/** The further seeds of {@link PassingFaultsIT}. */
@Tag("long")
class ManyPassingFaultsIT extends PassingFaultsIT {
  static LongStream seeds() {
    return LongStream.range(2, 18);
  }
}
