package dev.deltaforge.shuffle.switches;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.slf4j.LoggerFactory;
import scala.Tuple2;

/** A part of the plug-in. Where one is off, Spark's own behaviour takes its place. */
public enum Mechanism {
  /** Our writer, reader and block server. */
  MANAGER("manager", null),
  RELAYS("relays", MANAGER),
  REPLICAS("replicas", MANAGER),
  IN_MEMORY("inMemory", MANAGER),
  LINK_TIMEOUTS("linkTimeouts", MANAGER),
  SWEEPER("sweeper", MANAGER),
  FAILURE_DETECTOR("failureDetector", null),
  EXCLUSION("exclusion", null),
  REDUNDANT_ATTEMPTS("redundantAttempts", null);

  private static final String PREFIX = "spark.deltaforge.shufflePlugin.";

  private final String setting;
  private final Mechanism needs;

  Mechanism(String name, Mechanism needs) {
    this.setting = PREFIX + name;
    this.needs = needs;
  }

  public boolean isOn(SparkConf conf) {
    return conf.getBoolean(setting, true) && (needs == null || needs.isOn(conf));
  }

  /** Refuses a misspelt switch, which would spoil a measurement, and logs those that are off. */
  public static void check(SparkConf conf) {
    List<String> known = Stream.of(values()).map(each -> each.setting).toList();
    for (Tuple2<String, String> given : conf.getAllWithPrefix(PREFIX)) {
      if (!known.contains(PREFIX + given._1())) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "There is no setting %s%s. Use one of %s.".formatted(PREFIX, given._1(), known));
      }
    }
    List<String> off =
        Stream.of(values()).filter(each -> !each.isOn(conf)).map(each -> each.setting).toList();
    if (!off.isEmpty()) {
      LoggerFactory.getLogger(Mechanism.class)
          .warn("These parts of the shuffle plug-in are off: {}", off);
    }
  }
}
