package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A change to the inputs that refers to records the store already has, instead of bringing lines.
 * It takes effect at its batch's place in the log. It is saved as, for example, {@code "operation":
 * {"kind": "rollback", "to_version": 7}}, so the names here are part of the store's format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "quarantine", value = Operation.Quarantine.class),
  @JsonSubTypes.Type(name = "release", value = Operation.Release.class),
  @JsonSubTypes.Type(name = "rollback", value = Operation.Rollback.class)
})
public sealed interface Operation extends Serializable {
  Batch.Kind kind();

  /**
   * One revision of one record.
   *
   * @param key the record's encoded key, in hexadecimal
   * @param fingerprint the fingerprint of its body, in hexadecimal. It is empty for any revision,
   *     and only the first half for a line that was taken for noise
   */
  record Revision(String key, String fingerprint) implements Serializable {
    /** Stands for all keys, in a release that follows a pending snapshot. */
    public static final Revision ALL = new Revision("", "");
  }

  /** Quarantines records, which then count as deleted, unless they have changed since. */
  record Quarantine(List<Revision> records, String reason) implements Operation {
    @Override
    public Batch.Kind kind() {
      return Batch.Kind.QUARANTINE;
    }
  }

  /** Puts back quarantined records, unless they have changed since. */
  record Release(List<Revision> records) implements Operation {
    @Override
    public Batch.Kind kind() {
      return Batch.Kind.RELEASE;
    }
  }

  /**
   * Makes all inputs, and their quarantined records, what they were in an earlier version.
   *
   * @param sources the points that this version records
   */
  record Rollback(
      long toVersion, @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, SourcePoint> sources)
      implements Operation {
    public Rollback {
      sources = Objects.requireNonNullElse(sources, Map.of());
    }

    @Override
    public Batch.Kind kind() {
      return Batch.Kind.ROLLBACK;
    }
  }
}
